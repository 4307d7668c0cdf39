# An open file had no path in the directory that its reservation had created again

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** another client removed the directory of an open file, and a `close` that was not the last [created it again](bug-removed-directory-ends-reservation.md). The file's own mount listed it as empty, and the file did not follow its rename.

**Cause:** the new directory has another identity, and the file remained a child of the old node.

**Fix:** after a reservation that has found its directory removed, the mount looks the path up, and moves the file to a node of the new entry. Matching by name at a later lookup was rejected: it cannot tell a removal from a rename that is followed by a `mkdir`.

**Cost:** one lookup in that case.

**Not fixed:** if the close of another file, or a `mkdir`, creates the directory again, an open file of the old one has no path until its own reservation or publication. No bytes are lost.

**An attempt that was undone:** a lookup or `mkdir` moved all open files to the new directory once the site had confirmed the removal of the old one. That worked, but a test by a model that wrote none of it showed the result to be worse. After `rm -r` and `mkdir`, a repeated job's `O_TRUNC` opened the file of its surviving first run, and the mixed bytes were published as complete. The open file also hid one that another host had published at its path. Only a reservation shows that the name in the new directory is this file's.

**Tests:** `tests/regressions/test_open_file_is_unreachable_in_recreated_directory.py` and `test_rerun_in_recreated_directory_joins_earlier_writer.py`. `test_open_file_has_no_path_in_directory_that_others_recreate.py` is expected to fail.
