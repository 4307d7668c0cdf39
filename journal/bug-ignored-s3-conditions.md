# S3 conditions were accepted and ignored

Found by an independent test of the S3 gateway, by a model that wrote none of the code. A second PUT of `lock/` with `If-None-Match: *` succeeded and replaced the metadata. Reading the code showed the same for that field on DELETE, for `If-Unmodified-Since` on writes, and for conditions in the query.

**Cause.** A marker was always made with `creates_parents`, which accepts an existing directory. The router admitted conditions that no operation evaluated.

**Fix.** A conditional marker is made without `creates_parents`, after its implicit parents. The other conditions are 501. `If-None-Match` on the start or a part of a multipart upload is still accepted, since neither publishes anything.

**Cost.** Two more commits for a conditional marker whose parent is missing.

**Tests.** `tests/regressions/test_directory_marker_ignores_if_none_match.py` and `tests/interop/test_s3_request_fields.py`.
