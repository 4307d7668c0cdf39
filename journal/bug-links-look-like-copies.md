# S3 clients took a link for a copy of its target

**Symptom:** `rclone move` into a staging dataset [lost a file's bytes](bug-rclone-move-replaces-link-target.md), `sync --delete` [deleted the target of a link that it kept](bug-sync-deletes-link-target.md), and moves of linked trees [omitted keys](bug-rclone-move-omits-linked-keys.md) or [never completed](bug-rclone-move-of-linked-tree.md).

**Cause:** the gateway showed a link as an ordinary object to a key that could also change the link's target.

**Fix:** [it follows a link only for a key that can change neither](s3-links-and-directories.md#links-for-keys-that-write). The recording of aliases is deleted.

**Tests:** `tests/interop/test_s3_links.py`; in `tests/regressions`, the `test_rclone_move_*` tests with links and `test_sync_deletes_target_of_kept_link.py`.
