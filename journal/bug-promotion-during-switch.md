# A promotion during a switch left two writable sites, or no replication

Found by an independent test of the two sites, by a model that wrote none of the code. The WAN failed after the primary had become the replica, and that site was promoted.

**Cause.** The other site adopted the promotion's epoch as a replica. A late takeover then made it a primary of the same epoch. Without one it stayed the replica of a promoted site, where `rejoin` reported success.

**Fix.** A promoted site says so when it fences, and that fences a replica which has accepted a handover, also at an equal epoch. A replica refuses the takeover of an older epoch. `rejoin` and `switch-roles` at a replica succeed only if the peer is its primary. Fencing on any newer epoch was rejected, because a new replica learns its primary's epoch in the same way.

**Cost.** The fenced site must run `rejoin`.

**Tests.** `test_promotion_during_switch_leaves_two_writable_sites.py`, `test_promotion_during_switch_ends_replication.py` in `tests/regressions`, and `SiteRolesTest.PromotionAfterTheCommitFencesTheSiteThatAcceptedTheSwitch`.
