# `restore` aborted a new acquisition

**Found by:** an independent test of the core, by a model that wrote none of the code.

**Symptom:** an aborted dataset is removed, and a new acquisition takes its name and has a file open. Restoring one old file aborted the new dataset, so the close and all later files were refused.

**Cause:** an earlier fix makes a restore return a removed dataset as aborted. It took "no event since the creation" for "this restore has created it".

**Fix:** in format 5 the creation forgets the abort, unless a restore causes it and nobody has made the directory explicitly.

**Test:** `tests/regressions/test_restore_aborts_new_acquisition.py`.
