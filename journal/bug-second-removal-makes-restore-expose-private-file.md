# Open: a second removal of a directory makes a restore expose a private file

**Found by:** an independent test of [a fix](bug-restore-below-renamed-directory-exposes-file.md), by a model that wrote none of it. The program before that fix fails too.

**Symptom:** a 0700 directory is removed with its file, created again with 0755, and removed again. A restore of the file makes the directory with 0755.

**Cause:** `record_removed_directory` overwrites the path's only record.

**Not attempted, for lack of time:** keeping the stricter record [has a fault of its own](bug-restore-gives-directory-to-former-owner.md), so each deletion needs its own record.

**Test:** `tests/regressions/test_second_removal_makes_restore_expose_private_file.py`, expected to fail.
