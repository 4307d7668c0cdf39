# `rclone move` between two keys deleted the target of a link

**Found by:** an independent test of the S3 gateway, by a model that wrote none of the code.

**Symptom:** the destination was a link to the source, and its remote had another key, which only read the source. The move exited with 0 and deleted the only copy.

**Cause:** [an alias](bug-rclone-move-onto-link.md) was recorded only if the key of the HEAD could delete the target.

**Fix:** it is recorded for every key. That was avoided at first because a reader could displace the four recorded aliases, which is [guarded separately](bug-rclone-move-with-many-links.md).

**Cost:** a commit for each such HEAD of a reader. After a reader's comparison, the owner's rclone cannot delete the file before the link; other clients can.

**Tests:** `tests/regressions/test_rclone_move_between_two_keys_deletes_link_target.py`.
