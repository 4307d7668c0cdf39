# `s5cmd mv` copied another object

Found by an independent test of the S3 gateway, by a model that wrote none of the code. With `Fe Ni.dat` and `Fe+Ni.dat` stored, moving the first copied the second and deleted the first.

**Cause.** s5cmd sends a space in `x-amz-copy-source` as `+`, and the gateway decoded the field as a path, in which `+` is literal.

**Fix.** `parse_copy_source` replaces `+` by a space before it decodes percent escapes. Trying both spellings was rejected, because it still copies the wrong object when both exist.

**Cost.** A client that sends a literal plus unescaped now names the key with a space. botocore, rclone and s3fs-fuse send `%2B`.

**Tests.** `tests/regressions/test_s5cmd_move_copies_wrong_object.py` and `tests/interop/test_s3_request_fields.py`.
