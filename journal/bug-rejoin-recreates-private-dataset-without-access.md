# A rejoin exposed the files of a private dataset that the promoted site had removed

**Found by:** an independent test of two sites, by a model that wrote none of it.

**Symptom:** the rejoin created the dataset again for an unreplicated file, without its mode and owner. Other users could read the file, and the report had no note.

**Cause:** the merge compared the directories inside a dataset with the promoted site's, but not the dataset's root.

**Fix:** the comparison of the root and its ancestors in `replication/exposed_directories.h`, which was written for a dataset that is made private during a WAN cut, covers a missing root too. The files keep only their owner's permissions, and the report names the directory.

**Second fix:** the dataset's directory still returned without its mode and owner. In format 7 the merge makes a missing root with the effective access that it has at the merged site, or had when the dataset was marked (`MergedAttributesTest.RemovedDatasetReturnsWithItsModeAndOwner`). Missing directories above it still return without theirs.

**Test:** `tests/regressions/test_rejoin_recreates_removed_private_dataset_without_access.py`.
