# `rclone move --size-only` onto a link deletes the only copy (open)

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** the destination is a link to the source. The move exits with 0, and the file is deleted. Outside staging datasets it can be restored.

**Cause:** rclone decides from the listings alone, so no HEAD records [an alias](bug-rclone-move-onto-link.md).

**Left to try:** record aliases in rclone's listings, which costs a commit for each listed key below a link. No attempt was made yet.

**Test:** `tests/regressions/test_rclone_move_by_size_deletes_link_target.py`, expected to fail.
