# Locks and readers of a staged file stay with its old version

**Found by:** the project's own test runs.

**Symptom:** after another host has changed a staged file, a second process of a mount gets an exclusive `flock` that the first still holds. After an append of over 64 MiB, a reader gets end-of-file for ever, without an error.

**Cause:** each version has an inode of its own, so that a reader never sees mixed bytes, and the kernel keeps locks by inode. An inode takes a longer version only after the mount has [checksummed the appended bytes](staged-files-in-the-mount.md), which it limited to 64 MiB.

**Fix of the reader:** the mount combines the checksums of the new extents in the layout, and reads only the rest of the row in which the old version ends. The limit is gone. Recording in each version which one it appends to was not needed.

**Locks are not fixed.**

**Tests:** `tests/regressions/test_staged_reader_stops_following_after_large_append.py`. `test_flock_does_not_exclude_opener_of_changed_staged_file.py` is expected to fail.
