# A rejoin exposed the files of a private dataset that the promoted site had removed

**Found by:** an independent test of two sites, by a model that wrote none of it.

**Symptom:** the rejoin created the dataset again for an unreplicated file, without its mode and owner. Other users could read the file, and the report had no note.

**Cause:** the merge compared the directories inside a dataset with the promoted site's, but not the dataset's root.

**Fix:** the comparison of the root and its ancestors in `replication/exposed_directories.h`, which was written for a dataset that is made private during a WAN cut, covers a missing root too. The files keep only their owner's permissions, and the report names the directory.

**Cost:** the dataset's directory still returns without its mode and owner.

**Test:** `tests/regressions/test_rejoin_recreates_removed_private_dataset_without_access.py`.
