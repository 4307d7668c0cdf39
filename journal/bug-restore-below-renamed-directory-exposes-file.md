# A restore below a renamed directory exposed a private file

**Found by:** an independent test of two sites, by a model that wrote none of it.

**Symptom:** after `rm work/private/f`, `mv work work.old` and `restore work/private/f`, the directory `private` had no mode or owner, and other users could read the file.

**Cause:** a rename [recorded the mode and owner](bug-restore-exposes-private-directory.md) only of the renamed directory, although its subdirectories lose their paths too.

**Fix:** in format 6 the deletion of a file records its ancestors in the dataset, at both sites. The close of an open file ignores these records. Two alternatives were rejected on paper: walking the subtree makes a rename unbounded, and the file's former parent has no inode once it is removed.

**Regression of the first version:** a second independent test showed that a deletion in a public directory overwrote the record of a removed private one of that path (`test_later_deletion_makes_restore_expose_private_file.py`). A deletion now never widens a private record, so a directory can return with an earlier, stricter mode.

**Cost:** a deletion reads two more keys for each ancestor in the dataset, and writes two if that ancestor's record changes. The subdirectory returns as it was at the last deletion below it, so without a `chmod` between that deletion and the rename. A deletion before format 6 has no such record.

**Tests:** `tests/regressions/test_restore_below_renamed_directory_exposes_private_file.py`, and `RemovedDirectoriesTest`.
