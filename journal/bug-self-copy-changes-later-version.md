# A copy onto itself gave its metadata to a later version of a staged file

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a mount had overwritten a staged file and kept it open. rclone found the last closed version equal to a local file, and stored that file's modification time. After the close, `rclone copy` skipped the changed file and exited with 0.

**Cause:** the copy read the closed version, but set the attributes of whatever the path had. A commit of new bytes removes rclone's time, and this writer had already made its last one.

**Fix:** the change requires the staged version that the copy has read, and is 409 `OperationAborted` otherwise, as a PUT over an open file is. Removing the time at the close was rejected: `cp -a` on a mount sets that attribute between its last write and its close.

**The first version** omitted the copy in parts, which rclone uses above 4.656 GiB. A test by a model that wrote none of it found that.

**Cost:** S3 cannot change a staged file's metadata between a writer's first change and its close.

**Tests:** `tests/regressions/test_rclone_skips_staged_file_changed_during_copy.py` and `test_multipart_self_copy_changes_later_version.py`.
