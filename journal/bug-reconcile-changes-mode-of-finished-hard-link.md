# A reconciliation restricted the other links of a displaced file

**Found by:** an independent test of [a fix](bug-reconcile-exposes-displaced-private-file.md), by a model that wrote none of it. It is a regression of that fix.

**Symptom:** a finished 0644 file is 0600 after `admin reconcile`, and the report does not name it.

**Cause:** `move_staged_file_aside` restricts a staged file that is also linked at a path which the merge has already accepted.

**Fix:** the file keeps its mode, and moves into a new directory of mode 0700.

**Test:** `tests/regressions/test_reconcile_changes_mode_of_finished_hard_link.py`.
