# Implicit directories remain after a role switch (open)

**Found by** an independent test of S3, by a model that wrote none of it.

**How it shows.** After `switch-roles`, deleting the last object of a directory that S3 made implicitly leaves the directory and its dataset as common prefixes. No file is affected.

**Cause.** `is_implicit` is not replicated, so the new primary treats every replicated directory as explicit.

**Fix left to try.** Replicating the flag alone is wrong: `mark_directory_explicit` has no event, so the new primary would remove directories that a user had named in `mkdir`. That change needs an event of its own first, in a format that both sites have. It was not attempted.

**Test.** `test_implicit_directories_remain_after_role_switch.py`, expected to fail.
