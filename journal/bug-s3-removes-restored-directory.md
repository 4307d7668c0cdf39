# S3 removed a restored private directory

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** deleting its last object removed the directory, and the next PUT made it again without its mode, so the parent's group could read the object.

**Cause:** a restore makes its parents implicit, also those that return with a mode and owner.

**Fix:** the gateway takes a directory with attributes for explicit. The stored flag stays, because it also tells whether a restore or a user has made a dataset again, and so directories that were restored earlier are covered too.

**Test:** `tests/regressions/test_s3_removes_restored_private_directory.py`.

**Cost:** none.
