# An open file had no path in a directory that was removed and created again

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** another client removed the directory of an open file, and a `close` that was not the last [created it again](bug-removed-directory-ends-reservation.md). The file's own mount listed it as empty, and the file did not follow its rename. The same happened if the close of another file or a `mkdir` created the directory.

**Cause:** the new directory has another identity, and the file remained a child of the old node.

**Fix:** after a reservation that has found its directory removed, the mount looks the path up, and moves the old node's open files to a node of the new entry. So does a lookup or `mkdir` that finds a new directory at the path of a node with open files, once the site has confirmed that the old one is removed. The name alone cannot tell a removal from a rename that is followed by a `mkdir`.

**A first fix was incomplete:** it moved only the file that had made the reservation.

**Cost:** one request in those cases, and one for each lookup of the new directory while a renamed predecessor has open files and has not been looked up. Each directory that is looked up or listed is compared by name with those that have open files.

**Tests:** `tests/regressions/test_open_file_is_unreachable_in_recreated_directory.py` and `test_open_file_is_unreachable_after_others_recreate_directory.py`.
