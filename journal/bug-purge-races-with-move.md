# `admin purge` purged the source of a move that began while it ran

Found by an independent test of the two sites, by a model that wrote none of the code. After a site loss the file was at neither path.

**Cause.** The command checked the deleted files once, and then purged whatever was deleted by that later time.

**Fix.** It reads each dataset's last sequence number before the check, and the shard purges no later deletion.

**Cost.** Format 3. One more listing of the datasets.

**Tests.** `tests/regressions/test_purge_races_with_move.py`.
