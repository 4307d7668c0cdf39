# A proposal's quota is not enforced while etcd is unreachable

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a proposal passes its quota while etcd is unreachable, and keeps accepting new files. A file that was open before a refusal also continues, up to the hard limits of [admission](../docs/operations.md#admission); that is intended, so that its bytes are not lost.

**Cause:** the manager [stores a refusal in the cluster map](proposal-quotas.md#sizes), which is in etcd.

**Not fixed.** Left to try: send the refusals that the manager could not store in its heartbeat responses. It was not built.

**Tests:** `tests/regressions/test_quota_is_not_enforced_without_etcd.py`, expected to fail.
