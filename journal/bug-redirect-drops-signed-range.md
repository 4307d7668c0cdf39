# North's redirect widened a presigned URL

An independent test of the S3 gateway, by a model that wrote none of the code, left this as a lead. A URL that was signed for one `Range` led to a URL for the whole object.

**Cause.** The redirect signed only the host.

**Fix.** It signs every field that the presigned request had signed.

**Tests.** `tests/interop/test_s3_staged_datasets.py`.
