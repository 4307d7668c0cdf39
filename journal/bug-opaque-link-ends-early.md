# A read of an opaque link at an offset returned no bytes and no error

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** s3fs read 0 of 91,808 bytes at offset 8,192 of a link, and `rclone copy --min-size` omitted the link.

**Cause:** an [opaque object](s3-links-and-directories.md#opaque-objects) had at most 4,097 bytes, and clients send no request past the size.

**Fix:** it is larger than its target by 1 to 4,096 bytes, so every read within the target sends a GET, which is 409.

**Cost:** a client sends several failing requests for a large target. rclone 1.60 empties the local file that it was to overwrite before it fails, if the target is large enough for several streams (seen with `--multi-thread-cutoff=4M`). It does so for any unreadable object, and the store keeps the bytes, so the silent short read was worse. rclone 1.73, the aws cli, s5cmd and s3fs keep the local file.

**Test:** `test_opaque_object_is_larger_than_its_target` in `tests/interop/test_s3_links.py`.
