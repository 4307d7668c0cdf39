# A live reader returned another staged file's bytes after a rollback

**Found by:** an independent test of rollbacks, by a model that wrote none of the code.

**Symptom:** the primary was rolled back to before the creation of a staged file. After the next `put`, a live reader of the first file returned the second one's bytes without an error.

**Cause:** the reader asks by staged id, which is a serial number that the rolled-back shard issues again. The inode number followed from the id, and the creation time changes with each version, so nothing told the files apart.

**Fix:** in format 4 a staged entry's inode number also depends on the time of its creation. A live reader fails if the number differs, if the version is older than one that it has seen, or if that version has another checksum. The mount's node table uses the number too.

**Remains:** if the file itself survives the rollback, or both files are created before format 4, a reader that does not read until the file has passed its version follows the new history.

**Tests:** `tests/regressions/test_live_reader_returns_other_file_after_rollback.py`.
