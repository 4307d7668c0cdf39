# An unreadable file kept its MD5

Found by an independent test of the S3 gateway, by a model that wrote none of the code. `rclone move --checksum` then deleted the last readable copy.

**Cause.** A recorded digest was returned without a look at the file's state.

**Fix.** If the margin is negative, the file is read first. Failing at once would be wrong, since a damage mark covers a whole chunk. Damage that nothing has detected yet is not seen.

**Cost.** A read of the layout for each HEAD of rclone.

**Tests.** `tests/regressions/test_unreadable_file_keeps_its_md5.py`.
