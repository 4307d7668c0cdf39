# Implicit directories remained after a role switch

**Found by** an independent test of S3, by a model that wrote none of it.

**How it showed.** After `switch-roles`, deleting the last object of a directory that S3 made implicitly left the directory and its dataset as common prefixes. No file was affected.

**Cause.** `is_implicit` was not replicated, so the new primary treated every replicated directory as explicit.

**Fix.** In format 4 the event that makes a directory has the flag. Replicating it alone would be wrong: a later `mkdir -p` cleared it without an event, so the new primary would remove a directory that a user had named. That now appends an empty change of attributes, which clears the flag in every format since 2. A new event type was expected to be needed, and would have stopped an older peer.

**Cost.** One more event when `mkdir -p` or a PUT of `directory/` names an implicit directory. Directories that were replicated before both sites had format 4 stay explicit there.

**Test.** `tests/regressions/test_implicit_directories_remain_after_role_switch.py`.
