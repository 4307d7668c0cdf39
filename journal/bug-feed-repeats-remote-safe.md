# The feed repeated an outdated `remote_safe`

Found by an independent test of the S3 gateway, by a model that wrote none of the code. A new follower got `true` for a purged file. A test of histories found the same.

**Cause.** The gateway served formatted batches without a time limit.

**Fix.** A batch with a remote-safe event expires after 1 s. Invalidating by events would miss a rollback of North.

**Cost.** A follower that is over 1 s behind reads from the shard.

**Tests.** `tests/regressions/test_feed_repeats_outdated_remote_safe.py` and `tests/regressions/test_feed_replays_outdated_remote_safe.py`.
