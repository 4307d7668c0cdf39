# A refused deletion let another client's `rclone move` delete the only copy (partly open)

**Found by:** a model's review of [the fix for `rclone purge`](bug-rclone-purge-after-comparison.md), which caused it.

**Symptom:** `rclone move raw latest` compared `latest/frame`, where `latest` was a link to `raw`. Another client's DELETE of `latest/frame` was refused, and the move then deleted `raw/frame`.

**Cause:** the refused deletion removed the alias for every client.

**Fix:** in format 5 it only releases the alias. A released alias still refuses the first deletion of the file after each comparison. Every attempt of a move compares and then deletes once, while the attempts of a purge compare nothing. Binding the release to the access key was rejected, because both clients can have the same key.

**Cost:** a commit for the first refusal. If two moves of one file and a deletion of their destination all overlap, the second move still deletes the file, as that deletion would in any S3 store.

**A bug that this caused:** `rclone move` out of a tree with both keys never completed if the destination had the files, because each attempt compared the alias again. It was found by an independent test of the clients, by a model that wrote none of the code. A release by rclone itself therefore acts at once again, so the loss remains if the other client is rclone too. Left to try: tell the two processes apart by their connections' addresses and keys.

**Tests:** `tests/regressions/test_rclone_move_after_copy_never_completes.py`; `test_refused_rclone_deletion_permits_concurrent_move.py`, expected to fail; `test_refused_deletion_of_an_alias_does_not_permit_a_concurrent_move` in `tests/interop/test_s3_links.py`.
