# A restored dataset got the owner of its removed predecessor

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** after `restore -r`, the last owner of a dataset could not reach its files, if an earlier dataset of that name also had a restorable file. 0.6.0 did not have this bug.

**Cause:** a dataset's root returns by the id that its first restored file names ([the earlier fix](bug-restore-uses-successor-of-dataset.md)), and `restore -r` went in path order.

**Fix:** `restore -r` first restores the last deletion of each dataset, newest to oldest. The files of the earlier dataset then return restricted to their owner. The same rule in the server would give the root to a successor also when only an earlier file is restored.

**Test:** `RestoreOrderTest.DatasetReturnsWithItsLastOwner`.

**Cost:** a third listing of the deleted files, and one sequential restore for each dataset. Directories inside a dataset still return by their first restored file.
