# Writes after a failed queued write were published around a gap

**Found by:** an independent test, by a model that wrote none of the code. A process appended records across an outage of 70 s. Every write succeeded, and another host read zeros in place of one record.

**Cause:** the mount acknowledges a write from its queue, and relied on the writer to repeat an error in later calls. The writer does not remember a failed read-back of a row, and a staged file publishes in the background.

**Fix:** `WritableFile` returns its first failure from every later write, truncation and read, as it did from `fsync` and `close`. The C library's queue already did so.

**Cost:** none for a healthy file. A failed file cannot be read through its mount until its last close.

**Test:** `tests/regressions/test_failed_queued_write_leaves_zeros.py`.
