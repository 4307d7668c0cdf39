# A gateway's wait for a directory fails if a link's target is deleted (open)

**Found by:** an independent test of [the wait for link targets](bug-directory-wait-ignores-link-targets.md), which caused it, by a model that wrote none of the code.

**Symptom:** the wait ends with 404 for the target, although the directory exists throughout.

**Cause:** `wait_for_pending_paths` returns the target's `kNotFound`, while a link that dangles at the start is ignored.

**Left to try:** tell a deletion from a rollback that removed the target. Ignoring every `kNotFound` would bring back [a false success](bug-gateway-wait-after-rollback.md). No attempt was made yet.

**Test:** `tests/regressions/test_directory_wait_fails_after_link_target_removal.py`, expected to fail intermittently.
