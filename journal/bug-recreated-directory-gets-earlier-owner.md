# A re-created directory got the owner of an earlier directory

**Found by:** an independent test of recent fixes, by a model that wrote none of them.

**Symptom:** a private directory is renamed, and `put` creates another at its path. That one is removed while another user has a file open in it. The close re-creates it with the first directory's owner and mode, so the writer cannot read its file.

**Cause:** the removal of a directory without attributes left the earlier record of its path, which [the close uses](bug-recreated-directory-exposes-file.md).

**Fix:** in format 5 that removal marks the record as superseded, and a close or reservation ignores it. A first attempt erased the record; by the code, a later `restore` would then have [exposed the earlier directory's files](bug-restore-exposes-private-directory.md).

**Cost:** one key lookup or erasure for each removed directory.

**Tests:** `tests/regressions/test_recreated_directory_gets_earlier_owner.py` and `RemovedDirectoriesTest.RestoreKeepsTheModeAfterTheRemovalOfALaterDirectoryWithoutOne`.
