# A restored file never becomes remote-safe after a refused `put`

**Found by:** the fix of [the restored file that the replica refused](bug-restored-lost-file-is-refused.md), whose cost it is.

**Symptom:** during a WAN cut a replicated file is recorded as lost, and a `put` of it is refused. After two switches the primary serves the restored file, but the replica refuses it, and `wait --remote-safe` fails for it and its ancestors.

**Cause:** the refused `put` has announced a rewrite, and no event withdraws that announcement.

**Open:** a fix needs a replicated event that withdraws it. Only the primary can append one, but the file is restored at the replica, and a peer of format 5 would ignore the withdrawal. That change of the protocol was not attempted. Download the file, delete it and put it again.

**Test:** `test_restored_file_never_becomes_remote_safe` in `tests/regressions/test_restored_lost_file_is_refused_after_promotion.py` is expected to fail.
