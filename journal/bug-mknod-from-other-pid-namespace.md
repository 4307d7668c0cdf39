# `mknod` succeeded outside the mount's PID namespace

**Found by:** a review of the code by a model.

**Symptom:** a process that may not open a file for writing could reserve its name with `mknod`. Such a file is closed empty after 10 s, and cannot be replaced.

**Cause:** only `create` and `open` refused a caller without a process id.

**Fix:** `mknod` of a regular file fails with `EPERM` too.

**Test:** `tests/regressions/test_mknod_from_other_pid_namespace_takes_name.py`.
