# S3 clients took a link for a copy of its target

**Found by:** independent tests of the clients, by models that wrote none of the code.

**Symptom:** `rclone move` into a staging dataset [lost a file's bytes](bug-rclone-move-replaces-link-target.md), `sync --delete` [deleted the target of a link that it kept](bug-sync-deletes-link-target.md), and a move of a linked tree [omitted keys](bug-rclone-move-omits-linked-keys.md). `rclone move --update` onto a dangling link deleted its source without an upload.

**Cause:** the gateway showed a link as an ordinary object to a key that could also change the link's target, and failed HEAD for a link that it listed.

**Fix:** such an object is [opaque](s3-links-and-directories.md#links-for-keys-that-write), and the alias guard stays. A first rule without the guard [added losses](s3-links-and-directories.md#the-rule-that-failed).

**Cost:** a key that may change the target cannot read the link, and filters by age take it for old.

**Tests:** `tests/interop/test_s3_links.py`; in `tests/regressions`, the `test_rclone_move_*` tests with links and `test_sync_deletes_target_of_kept_link.py`.
