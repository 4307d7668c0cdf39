# A close made its removed private directory again without owner and mode

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** another client removed a directory of mode 0700 while a file was open in it. After the close, other users could read the file.

**Cause:** the publication and the reservation made the missing parents without attributes, as [a restore](bug-restore-exposes-private-directory.md) once did.

**Fix:** in format 5 both give them the mode and owner that their removal has recorded. A mount's file is recognized by its inode number, so this also covers mounts of earlier versions.

That left two cases. A removed dataset returns with the first segment allocation, which names no file, so the site cannot tell it from a new dataset of another user. And a directory that another client has created again keeps that client's attributes.

If an ancestor of the file denies search to its group or others, the reservation and the publication therefore name the dataset's root as an expected entry, which needs no further request and works from format 3. When the root or the file's directory turns out to be removed, the mount looks up the ancestors that denied search. Unless each still exists, has a successor with the same owner and mode, or will be restored, the file keeps only its owner's permissions.

| Not built | Why |
|---|---|
| Every re-created dataset gets the old attributes, or the mount sets them afterwards | The previous owner would get the files of another user's new dataset |
| Every file of a removed directory is restricted | It would lock out the group of a proposal that still protects the file |

**Cost:** one key lookup for each directory that is made again. Readers whom the removed directory permitted need a `chmod` by the file's owner.

**Race:** the lookups and the repeated commit are separate requests, and at first a directory that another client created between them was not compared. A proxy that delays the commit reproduced that. The commit now expects the deepest directory that the lookups found, and the shallowest name that they found free. For directories above the dataset it expects the dataset's root. A mismatch repeats the lookups, because concurrent closes restore the directory for each other. After 8 checks the file is restricted.

**Since format 7** the commit [names the ancestors by id](directory-protection-by-id.md), and the mount's lookups are gone.

**Tests:** `tests/regressions/test_recreated_directory_exposes_private_file.py`.
