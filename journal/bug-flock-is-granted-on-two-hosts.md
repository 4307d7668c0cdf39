# Two hosts held an exclusive flock

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a counter that `flock` protected reached 106 of 200.

**Cause:** each mount kept its own locks.

**Fix:** an exclusive `flock` [claims a name](flock-by-claim.md).

**Not fixed:** shared locks, which must not depend on the site because every HDF5 reader takes one, and the locks of directories, which the kernel does not send to FUSE.

**Tests:** `test_flock_is_granted_on_two_hosts` and `tests/cluster/test_mount_flock_hosts.py`. `test_shared_flock_ignores_another_host` is expected to fail.
