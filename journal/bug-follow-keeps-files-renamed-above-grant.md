# A follower kept files that a rename had moved out of its key's grants

**Found by:** an independent test of the command line, by a model that wrote none of the code.

**Symptom:** a key reads `public` and `internal/summary`. After `mv public internal`, the deletion of a file there and the rename back, the follower still had that file, and exited with 0.

**Cause:** the key sees both paths of the rename, because `internal` lies above a grant. The follower renamed the whole directory, but saw no later event of the hidden entries.

**Fix:** unless the key reads everything below both paths, the follower sets the directory aside, and fetches what it may read at the new path.

**Cost:** those entries are downloaded again, and their earlier copies stay set aside.

**Test:** `tests/regressions/test_follow_keeps_deleted_file_after_rename_above_grant.py`.
