# Writes that cannot be saved in the background succeed

**Found by:** a review of the code and the journal, by a model.

**Symptom:** with too few servers for a stripe, small writes to an open file on the mount keep succeeding, and none of their bytes reaches a draft. If the mount is killed then, they are lost. `fsync` and `close` do report the failure.

**Cause:** a [fragment that cannot be stored](saving-open-files.md#saving-within-a-second) is dropped and tried again without a limit. The mount logs that, and tells the writer nothing.

**Not fixed.** Failing the file would turn a short outage or a full tier into an error for writers that were only idle. Left to try: block the next `write` while a change has been unsaved for over a second, and fail it after `operation_timeout`. It was not built.

**Tests:** `tests/regressions/test_unsaved_write_on_mount_is_not_reported.py`, expected to fail.
