# After a role switch, a client said "not replicated" for a name that neither site had

Known from the developers' notes.

**Cause.** The former primary refuses a miss to a client that still takes it for the primary, and the client passed that refusal on.

**Fix.** The client refreshes its map and repeats the call once. A promoted site refuses such a miss too, and `CheckDatasetCopy` follows the role of the shard, not that of the map.

**Cost.** One refresh of the map for each miss at a fenced site.

**Tests.** `HandoverTest.ClientWithAnOutdatedMapFindsANameOfNeitherSiteAbsent`. `ClientWithAnOutdatedMapDoesNotCallTheNewPrimarysFileAbsent` expects one error again instead of either of two. On real processes: `tests/regressions/test_client_with_old_map_calls_absent_file_unreplicated.py`.
