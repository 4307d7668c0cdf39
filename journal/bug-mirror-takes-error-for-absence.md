# `follow` skipped renames and deletions after a local error

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. It printed them and exited with 0, and a second run did not apply them.

**Cause.** Every failure of `stat` counted as "absent". So did a failed read of the checkpoint, and a failed update of its attribute left the old value in force.

**Fix.** Only `ENOENT` and `ENOTDIR` mean absent. A checkpoint file removes the attribute. The changed directories are synced before their events are printed. A link whose target is too long for Linux is reported and skipped instead of stopping every run.

**Cost.** One `fsync` for each changed directory in a batch of events.

**Tests.** `tests/regressions/test_follow_skips_rename_and_deletion_after_local_error.py`. The checkpoint's errors, the long link and a power loss have no test.
