# A mirror stopped at a rename across its key's grant

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. Every run ended at the same event. A test of S3 found the same, and that the feed named the dataset as the new path.

**Cause.** The shard clears a path outside the grants, and the mirror needed both. The rename of a directory above a grant was not sent at all.

**Fix.** A rename out of the grant sets the entry aside. One into it fetches the entry or tree as it was at that event. The shard keeps the paths of directories above a read grant.

**Cost.** A listing for each such rename. An old mirror now stops at the rename of an ancestor, which it used to miss.

**Tests.** `tests/regressions/test_follow_with_directory_grant_stops_at_rename.py`, `tests/regressions/test_mirror_stops_at_rename_across_grant.py` and `tests/cluster/test_cli_downloads.py`.
