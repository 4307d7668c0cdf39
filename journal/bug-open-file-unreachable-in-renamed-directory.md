# An open file has no path after another host renames its directory (open)

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** until its last close, the file is at neither the old nor the new path on its own mount.

**Cause:** `NodeTable::bind_child` makes a new node for the renamed directory, and the open file stays a child of the old one.

**Left to try:** move the old node when a lookup finds its entry under another name. That must exclude cycles, and be ordered with the calls that hold path locks below it. No attempt was made yet.

**Tests:** `tests/regressions/test_open_file_is_unreachable_in_renamed_directory.py`, expected to fail.
