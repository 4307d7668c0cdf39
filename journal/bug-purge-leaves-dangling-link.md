# `rclone purge` left a dangling link (partly open)

**Found by:** an independent test of the S3 gateway, by a model that wrote none of the code.

**Symptom:** a tree had `raw/frame.h5` and the link `selected` to `raw`. `rclone purge` exited with 0, and `selected` was then listed as an object.

**Cause:** a link to a directory is an object only once it dangles. If rclone deleted the file first, the deletion of `selected/frame.h5` succeeded as that of an absent key, so rclone did not list again.

**Fix:** for rclone, the deletion of a key below a link is 409 `ParentIsLink` even if the file is gone. Its next attempt lists the dangling link and deletes it.

**Cost:** such a purge always takes a second attempt. Clients that do not list again get the same answers as before.

**Remaining:** if the directory is explicit, rclone deletes it in its last attempt, and only then does the link dangle. Left to try: list a link to an empty directory as an object.

**Tests:** `test_rclone_purge_leaves_link_to_explicit_directory.py`, expected to fail; `tests/regressions/test_rclone_purge_leaves_dangling_link.py`.
