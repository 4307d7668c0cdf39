# `put -r` made its private directory again without its mode

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** the stored directory was renamed during the upload. 6,960 of 8,000 files went into a new one that the dataset's group could read, and `put` succeeded.

**Cause:** each file created its missing parents.

**Fix:** below an explicit directory of the upload nothing creates parents, so the remaining files fail, as with `cp -r`.

**Test:** `tests/regressions/test_put_recreates_private_directory.py`.

**Cost:** one more commit for a subdirectory that two sources share. A directory that another client puts at the path still receives the files, as one that existed before does.
