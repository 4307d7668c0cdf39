# A walk missed a staged entry that moved, and said `complete`

**Found by:** a review of [an earlier fix](bug-walk-of-staged-tree.md), by a model.

**Symptom:** a staged file was renamed from a directory that `manifest export` had not yet listed into one that it had. The manifest lacked it, and the exit status was 0. `get -r` and `verify` use the same walk.

**Cause:** a staging dataset has no snapshots.

**Fix:** in format 4 a dataset counts the renames and hard links of its staged entries. The walk reads the count before and after it lists the dataset, and reports it as incomplete if they differ. A second walk was rejected, because entries can move during that too.

**Cost:** two requests for each staging dataset, and exit status 4 after any rename in it, also outside the walked directory. Before format 4 nothing changes.

**Tests:** `tests/regressions/test_walk_misses_moved_staged_file.py`.
