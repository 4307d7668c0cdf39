# The mount refused the attributes of a download

**Found by:** a lead from a review, by a model.

**Symptom:** copying the output of `get` or `follow` to the mount made `rsync -aX` exit with 23 and `cp --preserve=xattr` with 1, and `tar --xattrs` warn about each file. The bytes were right. A repeated `get` into the mount failed with `EPERM`, because it could not recognize its files and tried to replace them.

**Cause:** the mount took every name in `user.paldera.` for a computed one, including the command line's `source` and `checkpoint`.

**Fix:** it stores those two like any other attribute. Accepting and dropping them was rejected: `setxattr` would report a change that did not happen, and `get` would still fail. `listxattr` now also omits a computed name that a library client has stored.

**A wrong guess:** that a copy would report a false value. Computed attributes are not listed, so no tool copies them. `get` compares size and checksum besides `source`, so a copy of that attribute on other bytes does not make it skip a file.

**Cost:** about 60 bytes and the dataset's path for each such file. A mount of an earlier version lists the two names and answers `ENODATA` for them.

**Tests:** `tests/regressions/test_copy_of_download_to_mount_fails.py`.
