# A write-only key could not repeat a multipart completion

**Found by:** an independent test of the concealment of checksums, by a model that wrote none of it.

**Symptom:** in a staging dataset, a repeated CompleteMultipartUpload of a key without a read grant was 404 `NoSuchUpload`, although the object was stored.

**Cause:** the concealment removed every `user.s3.*` attribute, including the upload id by which a repetition is recognized.

**Fix:** that attribute stays. It is random, and says nothing about the bytes. That alone was not enough, because the gateway also compared the concealed checksum. For such a key it now compares the size and the upload id.

**Tests:** `tests/regressions/test_write_only_key_cannot_repeat_staged_completion.py`.
