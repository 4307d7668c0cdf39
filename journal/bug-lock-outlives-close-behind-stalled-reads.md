# A lock outlived its close behind the stalled reads of other files

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

**Found by:** the author of [an earlier fix](bug-flock-outlives-close.md), a model.

**Symptom:** with 64 read-ahead requests of another file stalled, a non-blocking `flock` failed with `EAGAIN` after the holder had closed its descriptor.

**Cause:** RELEASE ends the lock. It is a background request, of which the kernel sends 64 at a time, and the mount waited only 1 s for it.

**Fix:** `BackgroundRequests` counts those in flight. The second of a non-blocking request or a query starts again while they are at the limit, until 64 have ended. That bound is needed because a holder that has only closed a duplicate sends no RELEASE. Raising the limit was rejected, because it also bounds the memory for write-back.

**Cost:** a mutex for each reply. In such a stall the request waits as a read does, for up to `operation_timeout`. The kernel does not show its queue, so a RELEASE that is still queued 1 s after those 64 replies is missed.

**Tests:** `tests/regressions/test_lock_outlives_close_behind_stalled_reads.py`.
