# `fsync` succeeded for staged bytes that were discarded

Found by an independent test of the mount, by a model that wrote none of the code. After a paused mount had lost its write lease, `write`, `stat` and `fsync` succeeded, and the record was nowhere.

**Cause.** The lookup ended the writing of the file, and `fsync` asked the node, which then had no file.

**Fix.** `fsync` asks the file of its handle, and returns the outcome with which that has ended. A read-only descriptor of a file that was not published gets `ESTALE`.

**Test.** `tests/regressions/test_fsync_succeeds_after_staged_lease_is_lost.py`.
