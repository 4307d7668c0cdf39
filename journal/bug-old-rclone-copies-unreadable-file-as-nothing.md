# rclone 1.60 copied an unreadable file as nothing

**Found by:** an independent test of the connectors, by a model that wrote none of the code.

**Symptom:** `rclone copy` of one file with too many damaged chunks exited with 0, without output or a file.

**Cause:** HEAD fails, because it reads the file for its MD5. That rclone takes any error for a directory, and its listing of `name/` was empty.

**Fix:** for rclone's user agent, that listing is 409 if `name` leads to a file. Computing the MD5 again for the listing was rejected, because it misses a HEAD that failed only once.

**Test:** `tests/regressions/test_old_rclone_copies_unreadable_file_as_nothing.py`.
