# Writes that could not be saved in the background succeeded

**Found by:** a review of the code and the journal, by a model.

**Symptom:** with too few servers for a stripe, small writes to an open file on the mount kept succeeding, and none of their bytes reached a draft. If the mount was killed then, they were lost. `fsync` and `close` did report the failure.

**Cause:** a [fragment that cannot be stored](saving-open-files.md#saving-within-a-second) is dropped and tried again without a limit. Failing the file there was rejected, because it would turn a short outage into an error for writers that were only idle.

**Fix:** the writer knows when its oldest unsaved write was made. Once that may be 2 s ago, the mount no longer acknowledges writes from its queue. If it is, the write does what `fsync` does: it waits, and fails after `operation_timeout`. So the unsaved bytes of a file were all written within about 2 s.

**Cost:** during an outage, a slow writer blocks and then fails, where it used to continue in memory. A write after a pause of 2 s takes two more thread switches.

**Tests:** `tests/regressions/test_unsaved_write_on_mount_is_not_reported.py`. It now sets `operation_timeout` to 15 s, which only shortens the wait for the error.
