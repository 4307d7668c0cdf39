# `verify` of a symbolic link checked nothing

**Found by:** a model's review of the command line, and then reproduced.

**Symptom:** it printed "0 files verified" and exited with 0, whatever the state of the link's target.

**Cause:** the argument was skipped like a link inside a tree.

**Fix:** it exits with 2 and names the target, as `get` does.

**Test:** `tests/regressions/test_verify_of_link_checks_nothing.py`.
