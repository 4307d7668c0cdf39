# A late deletion destroyed staged files that were open at its lookup

**Found by:** an independent test of histories, by a model that wrote none of the code.

**Symptom:** a gateway looked 300 open staged files up for a DeleteObjects, and was then cut off. Its client gave up, and the files were closed and rewritten. When the network healed, all were deleted.

**Cause:** [the guard against late mutations](bug-late-mutations.md) deliberately omitted the version of an open file, so that a file that changes faster than a lookup returns could still be deleted.

**Fix:** the guard always has the version. Expecting only that the file has not been closed since was rejected: it would still destroy bytes that `fsync` acknowledged after the caller had given up.

**Cost:** deleting, renaming or replacing a staged file that is synced without pause takes several attempts, and can time out. Beside a mount that synced 70 appends a second, five of five `rm` took 0.1 s. The mount's guards [lacked the version too](bug-timed-out-unlink-deletes-later-version.md).

**Tests:** `tests/regressions/test_late_delete_destroys_rewritten_staged_file.py`.
