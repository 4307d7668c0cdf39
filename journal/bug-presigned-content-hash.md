# A presigned PUT ignored `x-amz-content-sha256`

Found by an independent test of the S3 gateway, by a model that wrote none of the code. A body that did not match the field was published.

**Cause.** A presigned signature uses `UNSIGNED-PAYLOAD`, and the body decoder read only that value.

**Fix.** The decoder reads the header field if there is one. The signature is unchanged.

**Tests.** `tests/regressions/test_presigned_put_ignores_content_sha256.py`.
