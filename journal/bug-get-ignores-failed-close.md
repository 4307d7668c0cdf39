# `get` ignored a failed `close` of its output

**Found by:** a model's review of the command line, and then reproduced.

**Symptom:** `get PATH - > FILE` on the mount exited with 0, although the dataset of FILE had been aborted and the name never appeared.

**Cause:** a destructor, or the process's exit, closed the output. The mount publishes a file at its last close, and NFS can report a failed write there.

**Fix:** `get` and `follow` check the close of each file, and every command that of standard output. A file is still closed after it has been synced and renamed: closing it earlier would publish its temporary name on the mount. The name is not removed after a failed close, because it may then belong to another host's file.

**Tests:** `tests/regressions/test_get_ignores_failed_close.py`; `ReportsFailedCloseOfNewAndReplacingFile` in `src/cli/output_directory_test.cpp`. NFS was not tested.
