# A refused deletion let another client's `rclone move` delete the only copy

**Found by:** a model's review of [the fix for `rclone purge`](bug-rclone-purge-after-comparison.md), which caused it.

**Symptom:** `rclone move raw latest` compared `latest/frame`, where `latest` was a link to `raw`. Another client's DELETE of `latest/frame` was refused, and the move then deleted `raw/frame`.

**Cause:** the refused deletion removed the alias for every client.

**Fix:** in format 5 it only releases the alias. A released alias still refuses the first deletion of the file after each comparison. Every attempt of a move compares and then deletes once, while the attempts of a purge compare nothing. Binding the release to the access key was rejected, because both clients can have the same key.

**Cost:** a commit for the first refusal. If two moves of one file and a deletion of their destination all overlap, the second move still deletes the file, as that deletion would in any S3 store.

It also keeps [a move out of a tree with both keys](bug-rclone-move-of-linked-tree.md) from completing.

**A wrong trade:** to let that move complete, a release by rclone itself was made to act at once. That brought the loss back if the other client was rclone too, and let `rclone dedupe` delete a file whose directory had five links. It was undone.

**Tests:** `tests/regressions/test_refused_rclone_deletion_permits_concurrent_move.py`, `test_rclone_dedupe_deletes_only_copy.py`; `test_refused_deletion_of_an_alias_does_not_permit_a_concurrent_move` in `tests/interop/test_s3_links.py`.
