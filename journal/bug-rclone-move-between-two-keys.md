# `rclone move` between two keys deletes the target of a link (open)

**Found by:** an independent test of the S3 gateway, by a model that wrote none of the code.

**Symptom:** the destination is a link to the source, and its remote has another key, which only reads the source. The move exits with 0 and deletes the only copy.

**Cause:** [an alias](bug-rclone-move-onto-link.md) is recorded only if the key of the HEAD may delete the target.

**Left to try:** record it for every key. A reader could then keep the owner's rclone from deleting a file, or displace its four recorded aliases. No attempt was made yet.

**Tests:** `tests/regressions/test_rclone_move_between_two_keys_deletes_link_target.py`, expected to fail.
