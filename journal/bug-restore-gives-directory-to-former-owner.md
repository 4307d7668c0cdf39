# Open: a restore gives a directory to its former owner

**Found by:** an independent test of [a fix](bug-restore-below-renamed-directory-exposes-file.md), by a model that wrote none of it. It is a regression of that fix, which stays because the earlier bug exposed files to every user.

**Symptom:** a file is deleted in a 0700 directory, which then gets another owner and mode 0750. After another deletion and a rename of the parent, a restore makes the directory with its former owner.

**Cause:** `widens_private_access` keeps the whole earlier record, with its user and group.

**Not attempted, for lack of time:** one record for each path cannot be right for two deleted files, so each deletion needs its own record of its ancestors.

**Test:** `tests/regressions/test_restore_gives_directory_to_former_owner.py`, expected to fail.
