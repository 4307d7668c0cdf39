# `F_OFD_GETLK` showed the lock of a closed descriptor

**Found by:** a review of the mount's own locks, by a model that wrote none of them.

**Symptom:** just after the holder's `close`, a query still returned its lock.

**Cause:** RELEASE ends the lock of an open file description, and the kernel does not wait for it. Non-blocking requests allowed for that, and queries did not.

**Fix:** a query too waits for up to 1 s while all conflicting locks belong to handles that have had a FLUSH. So that the `F_GETLK` of a database does not wait whenever the holder has started a program, only a FLUSH of the process that took a record lock counts.

**Cost:** a query takes 1 s if that process has closed a duplicate of the descriptor that holds such a lock.

**Tests:** `test_query_omits_the_lock_of_a_closed_descriptor` in `tests/cluster/test_mount_locks.py`.
