# `rclone move` deletes a link that its destination needs (open)

**Found by:** an independent test of the S3 gateway, by a model that wrote none of the code.

**Symptom:** the destination is a link to the source, which is a link to a file. The move exits with 0 and leaves both unreadable. The file remains.

**Cause:** [an alias](bug-rclone-move-onto-link.md) is recorded only with the file at the end of the chain.

**Left to try:** record it with each link of the chain too. No attempt was made yet.

**Tests:** `tests/regressions/test_rclone_move_deletes_link_that_its_destination_needs.py`, expected to fail.
