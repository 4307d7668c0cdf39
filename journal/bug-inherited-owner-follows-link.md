# A hard link changed a file's owner, and a refused rename changed its entry

Found by independent tests of guards and of the mount, by models that wrote none of the code. A group member linked a file that had no stored owner into a directory of its own, and became its owner. A rename that failed with `EPERM` left the file with a stored owner and a new change time.

**Cause.** Such an entry follows its directory. A link stored nothing, and a rename stored owner and mode in a mutation of its own, before it was known to succeed.

**Fix.** A link or rename into another directory carries the inherited attributes, and the shard applies them only with success. Before format 3 they are still a separate mutation, which follows the lookups of source and target and is left out if an immutable target exists.

**Tests.** `tests/regressions/test_hard_link_makes_group_member_owner.py` and `test_refused_rename_changes_the_entry.py`.
