# An S3 listing continued in another history

**Found by:** a review of the fix for [event identities](../docs/replication.md#a-site-that-was-rolled-back), by a model.

**Symptom:** a listing whose next page was requested after a rejoin or a rollback showed the dataset at the same sequence number of the other history. It could end without the files of its first page's state, with status 200.

**Cause:** the token held only sequence numbers.

**Fix:** it also holds the time of each of those events, which the shard compares. The page is then 400. The time is one more pair of numbers, so gateways of earlier versions accept the token.

**Cost:** a longer token.

**Tests:** `tests/regressions/test_continuation_token_outlives_its_history.py`.
