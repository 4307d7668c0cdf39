# The only replicated copy of a moved file was purged

Found by independent tests of recorded histories and of clock faults, by models that wrote none of the code: after a move into a staging dataset, and with one clock 60 s ahead.

**Cause.** The search for unreplicated copies read only the backlog, and compared the times of two leaders.

**Fix.** It also reads staged files and files that are recorded as lost, and no time releases a replicated source. Times only order two deleted files that are both unreplicated, so that they cannot hold each other back. At first neither held the other back, which an existing test of `admin purge` rejected.

**Cost.** Each search reads the whole backlog, all staged files and all dataset records of a shard. An unrelated file of equal size and CRC delays a purge; `admin purge --force` overrides that.

**Tests.** `test_move_into_staging_loses_only_remote_copy.py`, `test_clock_skew_purges_source_of_move.py` in `tests/regressions`, `SiteHistoryTest.SourceOfAMoveStaysWhileItsCopyIsRecordedAsLost` and `EqualDeletedFilesDoNotHoldEachOtherBack`.
