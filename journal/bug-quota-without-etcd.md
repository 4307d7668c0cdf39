# A proposal's quota is not enforced while etcd is unreachable

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a proposal passed its quota while etcd was unreachable, and kept accepting new files. A refusal did not end either.

**Cause:** the manager [stores a refusal in the cluster map](proposal-quotas.md#sizes), which is in etcd.

**Fix:** if storing takes longer than one failure timeout, the manager changes the refusals in its own copy of the map, without a new version. Heartbeats and clients' requests for the map carry a digest of the refusals, and get the current ones if it differs. The manager repeats the store until it succeeds. Sending them as admission refusals was rejected: those are by beamline, slow every close while one stands, and cannot end a refusal that is in the map.

**Cost:** a digest in each heartbeat. A running client of an earlier version learns of an unstored refusal only from the shard, 10 s later, which then also refuses its open files that have no draft. No server can replace the manager without etcd, so the loss of both freezes the refusals.

**Tests:** `tests/regressions/test_quota_is_not_enforced_without_etcd.py`; `QuotaTest.RefusalBeginsAndEndsWithoutEtcdAndIsStoredAfterwards`.
