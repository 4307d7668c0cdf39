# A close made its removed private directory again without owner and mode

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** another client removed a directory of mode 0700 while a file was open in it. After the close, other users could read the file.

**Cause:** the publication and the reservation made the missing parents without attributes, as [a restore](bug-restore-exposes-private-directory.md) once did.

**Fix, in part:** in format 5 both give them the mode and owner that their removal has recorded. A mount's file is recognized by its inode number, so this also covers mounts of earlier versions.

**Not fixed:** the removal of the whole dataset, which is possible only while the file has saved nothing. The dataset returns with the first segment allocation, which names no file, so the site cannot tell it from a new dataset of another user. Likewise, a directory that another client has created again keeps that client's attributes.

| Not built | Why |
|---|---|
| Every re-created dataset gets the old attributes, or the mount sets them afterwards | The previous owner would get the files of another user's new dataset |
| The file loses its group's and others' permissions | Every close would have to check the dataset's identity, and readers whom the old directory permitted would be locked out |

**Cost:** one key lookup for each directory that is made again.

**Tests:** `tests/regressions/test_recreated_directory_exposes_private_file.py`, whose `test_recreated_dataset_exposes_private_file` is expected to fail.
