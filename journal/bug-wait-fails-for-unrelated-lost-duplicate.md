# Open: a wait fails for an unrelated lost file of equal bytes

**Found by:** an independent test of [a fix](bug-wait-succeeds-for-file-that-left-its-path.md), by a model that wrote none of it. It is a regression of that fix, which stays because the earlier bug was a false success.

**Symptom:** a running wait for a directory exits with 1 for a lost file outside it, after a file of the same bytes in the directory was purged. A new wait succeeds.

**Cause:** `find_awaited_file_changes` takes every file of that size and checksum before the deletion for a copy, also one that is older than its source.

**Not attempted, for lack of time:** requiring a copy to be newer than its source. `rclone move` also deletes a source whose equal destination is older, so that may bring the false success back.

**Test:** `tests/regressions/test_wait_fails_for_unrelated_lost_duplicate.py`, expected to fail.
