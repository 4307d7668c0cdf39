# A listed key did not lead back to its entry

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** `rclone copy` omitted the directory `beam_5\xb5m` and exited with 0, and `rclone sync` deleted its local copy. A page of ListObjects that ended at such a name made rclone skip 800 of 1,800 keys, or repeat the page without end.

**Cause:** the XML writer replaced the byte with U+FFFD, also in common prefixes and in `NextMarker`.

**Fix:** [a reversible escape](s3-key-encoding.md) in every listing, prefix, marker, copy source and path that is read.

**Cost:** clients see the escapes. [A write with an escaped key](bug-sync-deletes-escaped-key.md) is refused, and so is a recursive listing of the aws cli whose escapes are out of order.

**Tests:** `tests/interop/test_s3_key_encoding.py`, `src/s3/key_encoding_test.cpp`.
