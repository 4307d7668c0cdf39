# `rclone purge` left a dangling link

**Found by:** an independent test of the S3 gateway, by a model that wrote none of the code.

**Symptom:** a tree had `raw/frame.h5` and the link `selected` to `raw`. `rclone purge` exited with 0, and `selected` was then listed as an object.

**Cause:** a link to a directory is an object only once it dangles. If rclone deleted the file first, the deletion of `selected/frame.h5` succeeded as that of an absent key, so rclone did not list again.

**Fix:** for rclone, the deletion of a key below a link is 409 `ParentIsLink` even if the file is gone. Its next attempt lists the dangling link and deletes it.

**Cost:** such a purge always takes a second attempt. Clients that do not list again get the same answers as before.

**Explicit directories:** rclone deleted the empty directory in its last attempt, and only then did the link dangle. Its listings now show that directory below the link too, and the deletion of that key is refused in the same way. Listing the link itself as an object was rejected, because every copy of the tree would fail. Each level of directories takes an attempt, so the purge can exit with 1, and completes when it is repeated.

**Tests:** `tests/regressions/test_rclone_purge_leaves_dangling_link.py`, `test_rclone_purge_leaves_link_to_explicit_directory.py`.
