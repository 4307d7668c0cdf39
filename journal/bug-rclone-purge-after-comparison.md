# `rclone purge` could not delete a tree that it had compared

**Found by:** an independent test of [the fix for `rclone move`](bug-rclone-move-onto-link.md), which caused it, by a model that wrote none of the code.

**Symptom:** a tree had `raw/frame.h5` and the link `latest` to `raw`. After `rclone check`, every `rclone purge` failed with `ObjectHasAlias`.

**Cause:** the file could be deleted only after the link, and a link to a directory is an object only once it dangles.

**Fix:** a recursive deletion also requests the deletion of `latest/frame.h5`, which a move onto that key never does. That request is still refused, but removes the recorded alias, so rclone's next attempt deletes the file. Letting aliases expire was rejected: a move that pauses for longer would delete the only copy.

**Cost:** a commit for each refused deletion below a link, and one more of rclone's three attempts. A link outside the purged tree still protects its files. It caused [another bug](bug-refused-deletion-removes-alias.md).

**Tests:** `tests/regressions/test_rclone_purge_is_refused_after_comparison.py`.
