# A site that was restored from before a change of roles was never compared

**Found by** an independent test of the sites, by a model that wrote none of them.

**Symptom.** With the WAN up:

- The replica is restored from its time as the primary, and is fenced. The primary keeps calling the files remote-safe that it lacks.
- The primary is restored from its time as the promoted site. It says "not found" for remote-safe files, and accepts other bytes for them. No dataset is marked as diverged, and neither `reconcile` nor `rejoin` does anything.

The same gap let a fenced site call files remote-safe that a rolled-back, promoted North lacks, so `admin export-unreplicated` omitted them.

**Cause.** Only a replica compared, and only with a primary.

**Fix.** A fenced site compares its shards with its peer's at once and then every minute, and each site withdraws the acknowledgements beyond the last common event. A promoted site whose peer has completed a later handover to it takes the primary role again, after which the usual comparison and `admin reconcile` apply. Both need contact, and take a few seconds.

**Tests.** `HandoverTest.PrimaryWithdrawsTheFilesThatAFencedOlderCopyLacks`, `FencedSiteWithdrawsTheFilesThatARolledBackNorthLacks` and `PrimaryThatIsRestoredToBeforeARejoinIsComparedAndReconciled`. In `tests/regressions`: `test_replica_restored_to_before_switch_stays_remote_safe.py` and `test_primary_restored_to_before_rejoin_diverges_unnoticed.py`.
