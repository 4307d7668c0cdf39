# An open file had no path in the directory that its reservation had created again

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** another client removed the directory of an open file, and a `close` that was not the last [created it again](bug-removed-directory-ends-reservation.md). The file's own mount listed it as empty, and the file did not follow its rename.

**Cause:** the new directory has another identity, and the file remained a child of the old node.

**Fix:** after a reservation that has found its directory removed, the mount looks the path up, and moves the file to a node of the new entry. Matching by name at a later lookup was rejected: it cannot tell a removal from a rename that is followed by a `mkdir`.

**Cost:** one lookup in that case. Another open file of the old directory moves only at its own reservation.

**Tests:** `tests/regressions/test_open_file_is_unreachable_in_recreated_directory.py`.
