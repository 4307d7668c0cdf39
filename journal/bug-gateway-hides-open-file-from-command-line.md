# `get -r --endpoint` called a tree complete that lacked an open staged file

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** with a file that was synced and not yet closed, `get -r` and `manifest export` exited with 0, and `stat` called the file absent. With `--config` the first two exit with 4.

**Cause:** a key's only client at the gateway hides open files, as S3 needs, and also served the command line's queries.

**Fix:** the command line's requests use a second client of that key, which hides nothing.

**Cost:** one more client for a key that the command line uses, within the gateway's shared budgets.

**Test:** `tests/interop/test_s3_unfinished_writes.py`.
