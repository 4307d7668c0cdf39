# Local copies ignored the modes of directories, and changed modes of files

**Found by:** a review of the code by a model.

**Symptom:** `follow --output-directory` mirrored a directory of mode 0700 as 0755, so other local users could read its files. After a `chmod 600` in the store, a repeated `get -r` left the local file at 0644.

**Cause:** the mirror applied no attribute to a directory, in order to keep it writable. `get -r` set a subdirectory's mode only at its end, and skipped an unchanged file without comparing attributes.

**Fix:** both commands give a new directory its stored mode plus its owner's permissions. An existing one only loses permissions at that step, because a repeated follower sees the creation before a later `chmod`. The mirror applies a directory's `set_attributes` events, and gives a root that it has created the dataset's mode before the first event. `get -r` applies mode and time to a skipped file if they differ.

**Cost:** a repeated `get -r` undoes a local `chmod` or `touch`. A later `chmod` of a dataset's root is an event of its proposal, so only a follower of that applies it.

**Tests:** `tests/regressions/test_download_ignores_stored_modes.py`.
