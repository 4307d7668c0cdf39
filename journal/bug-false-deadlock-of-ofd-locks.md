# `F_OFD_SETLKW` reported a false deadlock

**Found by:** a review of the mount's own locks, by a model that wrote none of them.

**Symptom:** two open file descriptions that waited for each other got `EDEADLK`, although another thread was about to release a lock. Linux checks only the locks of processes.

**Cause:** a FUSE request has the same fields for both kinds, so the mount checked all.

**Fix:** 2 ms after a request has begun to wait, the mount reads the `fcntl` command from `/proc/TID/syscall`, and only then counts a request of a process in the search for cycles. Dropping the search was rejected, because processes would hang where a local disk refuses.

**Cost:** `EDEADLK` arrives 2 ms later.

**Without the right to trace the caller,** as for a user other than root under Yama, the mount takes every request for that of a process. The search therefore skips a lock that the waiter's own process holds under another owner: one of the two is a description. That fixes cycles of threads.

**Not fixed:** a cycle of several processes on such a mount. The kernel encrypts the owner with a secret key, so a description and a descriptor table look alike. Only a FLUSH names the table, and a process need not have sent one. Leaving all unknown requests out of the search would make real deadlocks hang, which is worse than an explicit error.

**Tests:** `test_cycle_of_open_file_descriptions_is_no_deadlock` and `test_cycle_of_processes_is_a_deadlock` in `tests/cluster/test_mount_locks.py`, and `tests/regressions/test_untraced_ofd_locks_give_false_deadlock.py`, whose `test_untraced_ofd_locks_of_processes_give_false_deadlock` is expected to fail.
