# A start with old state directories deleted the newer shard log

**Found by:** an independent test of one site's core, by a model that wrote none of it. That a shard can continue from an older chain was known from reading the code.

**Symptom:** a site ran for 45 s with old copies of all state directories. After the newer ones were put back, no shard became available again.

**Cause:** under the old etcd every takeover failed, and each raised the epoch. Once that had passed the epoch of the real log chunks, they counted as garbage. Where the old open log segment still existed, a takeover would have succeeded and dropped the later entries.

**Fix:**

- A log chunk that accepts no appends, as after a restart, is collected only once a later log segment is published.
- After a publication and before its first commit, the leader seals the chunks of the previous log segment. A takeover that finds its open log segment sealed fails. The leader waits for two seals, because a takeover after a power failure hears all chunks but one, and for at most a fifth of a failure timeout.
- A replica that loads its store keeps a stored record of a higher epoch.

**Not covered:** if fewer than two chunks of the previous log segment can be reached, or their servers run an earlier version, the commit proceeds without the seals.

**Cost:** one more round trip and sync in each change of log segment. Chunks that a takeover created just before its servers restarted stay until the shard's next publication.

**Tests:** `tests/regressions/test_old_state_directories_delete_shard_log.py`, `StaleStateTest.FailingTakeoversKeepTheNewerLog`, `StaleStateTest.TakeoverDoesNotContinueASupersededLogSegment`.
