# A rolled-back site answered from its old history during a WAN cut

Known from the developers' notes. North served a reused name's old bytes after 5 s. The primary calls files remote-safe that a rolled-back North lacks, and a rolled-back primary says "not found" for remote-safe files.

**Cause.** Without its peer, a rolled-back site looks exactly like one that was switched off when the copy was made.

**Fix.** North is fixed. A rollback ends every process, so its servers keep the set of compared shards in memory and pass it to each other. A new leader that cannot reach the primary serves only such a shard. Recording the processes in etcd was the first plan, and is not needed. The refusal at first kept `fsck` from reporting such a North, so `fsck` now compares the sites' listings of datasets.

The primary is not fixed. It cannot observe North's rollback during a cut: a lease would withdraw remote-safety in every outage, and still miss a rollback within the lease. Gating a restarted primary like North would stop ingest after a power failure during a cut, which is a tolerated failure, to guard against an operator's restore, whose conflicts `reconcile` keeps.

**Cost.** After all of North's servers have stopped during a cut, it answers no reads until contact or promotion. Four tests that read at such a site now expect the refusal, read as a server, or keep one server running.

**Tests.** `SiteHistoryTest.RolledBackNorthRefusesReadsUntilItReachesThePrimary` and `NorthKeepsServingThroughARollingRestartDuringACut`. On real processes: `tests/regressions/test_rolled_back_north_serves_old_bytes_during_wan_cut.py`. `tests/regressions/test_primary_calls_file_remote_safe_that_north_lacks.py` and `tests/regressions/test_rolled_back_primary_denies_remote_safe_file.py` show what remains, and are expected to fail.
