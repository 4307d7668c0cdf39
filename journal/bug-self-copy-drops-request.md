# A copy onto itself dropped a checksum or a content type

Found by an independent test of the S3 gateway, by a model that wrote none of the code. CopyObject with a new checksum algorithm answered 200 and stored none. The same test saw once that a multipart copy onto itself left `Content-Type` unchanged.

**Cause.** A self-copy returned before any digest was computed. A multipart self-copy looked like a repeated upload, which changes metadata only if it has an `x-amz-meta-*` field.

**Fix.** The first is 501. A part records that it was copied from its own object, and an upload of only such parts replaces the metadata.

**Cost.** A checksum cannot be added to a stored object.

**Tests.** `tests/regressions/test_self_copy_stores_no_checksum.py` and `tests/interop/test_s3_request_fields.py`.
