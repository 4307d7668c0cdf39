# An open file had no path after another host renamed its directory

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** until its last close, the file was at neither the old nor the new path on its own mount.

**Cause:** `NodeTable::bind_child` makes a new node for the renamed directory, and the open file stayed a child of the old one.

**Fix:** each lookup of a directory moves the unpublished files of the entry's other nodes to the one that it returns, unless their answer from the site is newer. A listing leaves such a directory to a lookup. Moving the directory's node, as first proposed, would have needed a check for cycles and the path locks of everything below it.

A file can now change its parent while a call holds its lock. Its rename and unlink therefore find it by node, and its commit reads the file and the directory in one step.

**Cost:** an index of the directories that have open files.

**Tests:** `tests/regressions/test_open_file_is_unreachable_in_renamed_directory.py`.
