# A finish that waited for a full North blocked the deletion that would free it

Found by an independent stress test, by a model that wrote none of the code.

**Cause.** A staging dataset accepts no change once its finish has begun, and the finish continued only while the backlog fell.

**Fix.** A deletion with an admin key makes the leader complete the finish first, whatever the backlog.

**Cost.** The backlog can exceed its limit until the files are purged.

**Tests.** `tests/regressions/test_staging_finish_blocks_deletion.py`.
