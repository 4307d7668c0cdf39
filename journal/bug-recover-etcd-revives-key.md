# `recover-etcd` could revive a revoked key

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a revocation reached only the etcd members that were then destroyed, and all servers restarted. After `admin recover-etcd` the key worked again.

**Cause:** servers knew their keys only in memory, so [nothing showed](etcd-majority-loss.md) that the survivor was behind.

**Fix:** each server syncs a revocation to its state directory before it confirms it. At a start it refuses those keys at once, and stores in etcd any revocation that is missing there. Saving only the revision of the keys was rejected: the recovery would then be refused for good.

A server whose directory fails or takes more than two failure timeouts confirms without the file. One saved copy suffices, and one bad directory must not make every revocation fail.

**Cost:** one small file for each revoked key on each server, and one read of all keys at each start of a server that has any. Revocations from before this version have no file.

**Tests:** `tests/regressions/test_recover_etcd_revives_revoked_key.py`.
