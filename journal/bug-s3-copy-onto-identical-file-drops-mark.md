# An S3 copy onto an identical file dropped the mark `incomplete`

**Found by:** the fix of [the dropped mark](bug-s3-copy-drops-incomplete-mark.md), which recorded it as a limit.

**Symptom:** `aws s3 mv` of a killed writer's file onto an immutable file with the same bytes succeeded, and deleted the only marked file.

**Cause:** a repeated write returns the existing entry, and only the event that creates a file sets its mark.

**Fix:** CopyObject and CompleteMultipartUpload answer 409 `ObjectAlreadyExists` if the source has the mark and the resulting file does not. The refusal precedes any change of metadata.

**Rejected:** marking the destination. It needs a new kind of event, and would mark a file that its own writer has closed.

**Cost:** repeating a copy that an earlier version has made without the mark fails.

**Test:** `test_move_onto_identical_file_drops_incomplete_mark` in `tests/regressions/test_s3_move_drops_incomplete_mark.py`.
