# `rclone move` replaced the target of a link that it had taken for a copy

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** the staged link `applied_mask` led to `mask`. A move of two local files found `applied_mask` equal, deleted its source, and replaced `mask`. The first bytes were then nowhere.

**Cause:** [aliases](bug-rclone-move-onto-link.md) guarded only deletions.

**Fix:** rclone's upload or copy over a staged entry passes the same check, just before it is published.

**Cost:** a lookup for each upload by rclone. It cannot update a staged file while a link that it has listed or compared leads to it; other clients can.

**Tests:** `tests/regressions/test_rclone_move_overwrites_target_of_compared_link.py`; `test_staged_file_that_was_compared_through_a_link_is_replaced_only_after_the_link` in `tests/interop/test_s3_links.py`.
