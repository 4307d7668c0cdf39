# A flock outlives its close during a read-ahead (open)

**Found by:** an independent test of the mount's own locks, by a model that wrote none of it.

**Symptom:** with all servers paused, a non-blocking `flock` fails after the holder has closed its descriptor.

**Cause:** only RELEASE ends the lock, and the kernel sends that after the pending reads.

**Left to try:** interrupt the reads of a handle that has been flushed. No attempt was made yet.

**Tests:** `tests/regressions/test_flock_outlives_close_during_read_ahead.py`, expected to fail.
