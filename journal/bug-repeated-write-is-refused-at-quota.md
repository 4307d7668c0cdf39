# At a quota, S3 refused requests that add no file

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** the completion of a multipart copy onto itself was 503 although it had changed the metadata. A repeated PUT of the same bytes was 503 too, while `paldera put` succeeded.

**Cause:** the completion stores an empty draft as a record for its repetition, after the change. PutObject creates its file before it compares the bytes. The quota refuses both.

**Fix:** a completion succeeds without that record if a quota or a full site refuses it.

**Cost:** the repetition of such a completion is 404 `NoSuchUpload`.

**The repeated PUT:** if the creation is refused as full and the name has an immutable file of the declared size, the gateway streams the body into the comparison that `put` uses, and still verifies the request's checksums. Any difference gives the original 503. A staged file is replaced, not compared, so it stays refused.

**Tests:** `tests/regressions/test_repeated_write_is_refused_at_quota.py`.
