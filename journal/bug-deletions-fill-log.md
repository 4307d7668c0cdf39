# Failed deletions filled flash with a shard's log

Found by an independent test of the servers' guards, by a model that wrote none of the code. A key with only a delete grant sent deletions of a missing path of 4 kB, until devices of 32 MiB were full and the shard could elect no leader.

**Cause.** Commands that free space ignored the limit of the log, whoever sent them.

**Fix.** Those of keys other than servers and admins of `/` wait once the log exceeds its limit by a quarter. Trimming needs none of them.

**Cost.** While the log cannot be trimmed, only an admin key deletes beyond that point.

**Recovery.** At first, a site whose flash was already full of logs stayed down: a takeover needs free flash, and only a leader that had completed one trimmed the log. A takeover that finds flash full now trims what m+1 replicas have flushed, and tries again. One open log segment that fills the flash of all servers cannot be trimmed; that site needs another flash device.

**Tests.** `tests/regressions/test_failed_deletions_fill_flash_with_shard_log.py`, `ShardHostTest.TakeoverTrimsALogThatFillsTheFlash`.
