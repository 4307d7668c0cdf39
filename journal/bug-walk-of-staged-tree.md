# A walk stopped at a removed staged directory, or skipped files and said `complete`

Found by an independent test that checked recorded histories, by a model that wrote none of the code. `ls -r` ended with exit status 3 before the later datasets. That `get -r`, `verify` and `manifest export` skipped unclosed staged files with status 0 was known.

**Cause.** The walk treated staged trees as snapshots.

**Fix.** It continues, names each entry that it could not read, and exits with 4. A manifest names the dataset again, as a prefix. An entry that moves into a directory that the walk has already passed was still missed, [which is now reported](bug-walk-misses-moved-staged-entry.md).

**Cost.** Exit status 4 beside running jobs.

**Tests.** `tests/regressions/test_tree_walk_stops_at_removed_staged_directory.py` and `tests/cluster/test_cli_downloads.py`.
