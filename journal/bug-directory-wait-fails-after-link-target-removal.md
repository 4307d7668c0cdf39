# A gateway's wait for a directory failed if a link's target was deleted

**Found by:** an independent test of [the wait for link targets](bug-directory-wait-ignores-link-targets.md), which caused it, by a model that wrote none of the code.

**Symptom:** the wait ended with 404 for the target, although the directory existed throughout.

**Cause:** the target's `kNotFound` was returned, while a link that dangles at the start is ignored.

**Fix:** a missing path is ignored if only a link inside the directory leads to it. That does not bring back [the false success after a rollback](bug-gateway-wait-after-rollback.md), because the wait still needs the target's events, which are identified by their times. Format 1 lacks those times, and keeps the 404.

**Cost:** none.

**Test:** `tests/regressions/test_directory_wait_fails_after_link_target_removal.py`.
