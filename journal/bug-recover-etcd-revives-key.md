# `recover-etcd` can revive a revoked key

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a revocation reaches only the etcd members that are then destroyed, and all servers restart. After `admin recover-etcd` the key works again.

**Cause:** servers know the revision of their keys only in memory, so [nothing shows](etcd-majority-loss.md) that the survivor is behind.

**Not fixed.** Left to try: have each server sync its revocations to its state directory before it confirms them, and apply them again after a recovery. It was not built. The runbook tells the operator to repeat recent revocations.

**Tests:** `tests/regressions/test_recover_etcd_revives_revoked_key.py`, expected to fail.
