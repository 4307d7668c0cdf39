# `F_OFD_SETLKW` reported a false deadlock

**Found by:** a review of the mount's own locks, by a model that wrote none of them.

**Symptom:** two open file descriptions that waited for each other got `EDEADLK`, although another thread was about to release a lock. Linux checks only the locks of processes.

**Cause:** a FUSE request has the same fields for both kinds, so the mount checked all.

**Fix:** 2 ms after a request has begun to wait, the mount reads the `fcntl` command from `/proc/TID/syscall`, and only then counts a request of a process in the search for cycles. Dropping the search was rejected, because processes would hang where a local disk refuses.

**Cost:** `EDEADLK` arrives 2 ms later. A mount that may not trace the caller, which root's mount always may, takes every request for that of a process.

**Tests:** `test_cycle_of_open_file_descriptions_is_no_deadlock` and `test_cycle_of_processes_is_a_deadlock` in `tests/cluster/test_mount_locks.py`.
