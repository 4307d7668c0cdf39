# Locks and readers of a staged file stay with its old version

**Found by:** the project's own test runs.

**Symptom:** after another host has changed a staged file, a second process of a mount gets an exclusive `flock` that the first still holds. After an append of over 64 MiB, a reader gets end-of-file for ever, without an error.

**Cause:** each version has an inode of its own, so that a reader never sees mixed bytes, and the kernel keeps locks by inode. An inode takes a longer version only after the mount has [checksummed the appended bytes](staged-files-in-the-mount.md), which it limited to 64 MiB.

**Fix of the reader:** the mount combines the checksums of the new extents in the layout, and reads only the rest of the row in which the old version ends. The limit is gone. Recording in each version which one it appends to was not needed.

**Fix of the locks:** the mount implements `flock` and the record locks of `fcntl`, which had the same fault, by dataset and inode number. That also covers a reader that has followed an append, whose node never gets the write lease. FUSE cannot leave only some files to the kernel, so this applies to all.

The kernel does not wait for the RELEASE that ends a `flock`, so a non-blocking request just after `close` could find the lock still held. If the holder's handle has had a FLUSH, the request therefore waits for up to 1 s.

**Cost:** each lock call is a request to the mount, a refusal can take that second, and `/proc/locks` is empty. A later RELEASE was [another bug](bug-lock-outlives-close-behind-stalled-reads.md).

**Tests:** `test_staged_reader_stops_following_after_large_append.py` and `test_flock_does_not_exclude_opener_of_changed_staged_file.py` in `tests/regressions`, `LockTableTest`, `test_lock_excludes_openers_of_later_versions_and_a_waiter_can_be_killed` and `test_close_releases_flock_before_the_next_attempt`.
