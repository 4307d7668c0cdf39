# `follow --from` exposed a file that was deleted before its directory became public

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** another user read the file in `.paldera-superseded`, although its stored directory had mode 0700 for as long as the file existed.

**Cause:** a directory whose creation precedes `--from` got its present mode, also if a later event had set that.

**Fix:** if an event that is still to be applied sets the directory's mode, the directory has mode 0700 until that event.

**Cost:** files that are set aside before that event are private, even if the earlier mode was public. The follower keeps the paths of later mode changes in memory.

**Test:** `test_follow_from_exposes_file_deleted_before_chmod` in `tests/regressions/test_download_exposes_private_files.py`.
