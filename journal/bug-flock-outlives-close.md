# A flock outlived its close during a read-ahead

**Found by:** an independent test of the mount's own locks, by a model that wrote none of it.

**Symptom:** with all servers paused, a non-blocking `flock` failed after the holder had closed its descriptor.

**Cause:** only RELEASE ends the lock, and the kernel sends that after the handle's pending reads.

**Fix:** once a lock request has waited for 100 ms, the mount fails the read-ahead of the file's lock holders that have had a FLUSH. If that close was not the last, the kernel reads the pages again when they are needed, so no process sees the error. The handle is freed only after the mount's own work for those reads has ended.

A READ does not say whether a process waits for it. It counts as a read-ahead if it is buffered, has several pages and repeats no cancelled one, or if its thread has sent a FLUSH since. Failing every read was rejected, because the holder of a duplicate would get `EIO`. So was turning off asynchronous reads, which would serialize every read-ahead.

A later review suspected that a FLUSH could make a direct read count as a read-ahead. That needs a thread that closes while its own direct read is pending. With the servers paused, `io_submit` and `io_uring_enter` both blocked until such a read had ended, because the mount does not negotiate `FUSE_CAP_ASYNC_DIO`, and no read failed.

**Cost:** a map entry for each READ. After a cancellation the kernel reads those pages one by one. The stalled requests of other files are [a separate bug](bug-lock-outlives-close-behind-stalled-reads.md).

**Tests:** `tests/regressions/test_flock_outlives_close_during_read_ahead.py` and `test_lock_request_does_not_fail_the_reads_of_the_holder`.
