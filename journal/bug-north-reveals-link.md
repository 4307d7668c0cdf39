# North revealed a link outside the key's grants

Found by an independent test of the S3 gateway, by a model that wrote none of the code. Its target appeared in an error message. Sizes and checksums of files above a grant were exposed in the same way.

**Cause.** North passed on the primary's answer to the servers' key.

**Fix.** Above the caller's grants it passes on only directories.

**Tests.** `tests/regressions/test_north_reveals_link_outside_grant.py`.
