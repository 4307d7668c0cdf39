# North filled up with purged files, and replication stopped

Found by an independent test of the operator's tools, by a model that wrote none of them. During a WAN cut, 240 MB of a dataset were purged and one later file was kept. North, with 188 MB, copied the purged files until the kept one did not fit, and the purge events waited behind it.

**Cause.** Purged content was skipped only in an attempt after `kFull`, when the space was already taken.

**Fix.** It is also skipped if the dataset's backlog exceeds half of North's free capacity; the other half is a margin for other datasets and for outdated loads. Skipping it always was rejected: a reader at North gets an error for such a file until the purge arrives, and only 4,096 skipped files of a dataset are [protected against a rollback](bug-rollback-makes-skipped-file-remote-safe.md).

**Remaining.** Files that North copied before their purge keep their space until that event, as the manual says.

**Test.** `tests/regressions/test_full_north_keeps_bytes_of_purged_files.py`.
