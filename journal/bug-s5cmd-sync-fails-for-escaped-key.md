# `s5cmd sync` could not download an escaped key

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** 404 for every name that is not UTF-8.

**Cause:** s5cmd formats its own commands with Go's `%q`, which spells out the private-use characters that were the escapes.

**Fix:** [printable escapes](s3-key-encoding.md).

**Cost:** an escape has 4 bytes instead of 3.

**Test:** `test_sync_downloads_escaped_keys` in `tests/interop/test_s3_key_encoding.py`.
