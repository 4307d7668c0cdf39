# At a quota, S3 refused requests that add no file

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** the completion of a multipart copy onto itself was 503 although it had changed the metadata. A repeated PUT of the same bytes is 503 too, while `paldera put` succeeds.

**Cause:** the completion stores an empty draft as a record for its repetition, after the change. PutObject creates its file before it compares the bytes. The quota refuses both.

**Fix:** a completion succeeds without that record if a quota or a full site refuses it.

**Cost:** the repetition of such a completion is 404 `NoSuchUpload`.

**Open:** the repeated PUT. A fix needs a second way to receive the body, which only compares it with the stored file. There was no time to attempt that safely.

**Tests:** `tests/regressions/test_repeated_write_is_refused_at_quota.py`, in which `test_repeated_put_is_refused_at_quota` is an expected failure.
