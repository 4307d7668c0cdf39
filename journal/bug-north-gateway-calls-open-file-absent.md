# `get --endpoint` at North called an open staged file absent

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** exit status 3, "does not exist", for a file that was synced and not yet closed.

**Cause:** the primary recognized [a download of the command line](bug-gateway-hides-open-file-from-command-line.md) by its empty query, and North redirects to a presigned URL.

**Fix:** only the gateway's own `paldera-` parameters make it another request.

**Cost:** none.

**Test:** `tests/interop/test_s3_unfinished_writes.py`.
