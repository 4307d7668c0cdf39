# A reconciliation finished a staging dataset with outdated state

**Found by:** an independent test of two sites, by a model that wrote none of it.

The primary was rolled back to before the last changes of a staging dataset. The merge reuses the staged entries that the primary still has.

| Symptom | Cause | Fix |
|---|---|---|
| Two former hard links got one mode | Their attributes were set on the shared inode | A hard link with equal bytes and other attributes is unlinked and copied from North |
| A removed extended attribute returned | Setting attributes merges them | The merge removes those that North lacks |
| The files of a directory went to `/reconciled` | An older staged file kept the directory's name | A directory displaces a staged file or link |
| A deleted staged file was in the finished dataset, without a note | A staged deletion has no event | The report names each staged entry that North's finished dataset lacks |

Such an entry keeps its path. Removing or renaming it was rejected, because a user may have written it after the rollback. Deletions in other datasets are also reported and not repeated.

**Cost:** for a staging dataset, one lookup and one listing over the WAN for each directory. A changed hard link crosses the WAN.

**Test:** `tests/regressions/test_reconcile_freezes_outdated_staged_state.py`.
