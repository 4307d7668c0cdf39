# Local copies ignored the modes of directories, and changed modes of files

**Found by:** a review of the code by a model.

**Symptom:** `follow --output-directory` mirrored a directory of mode 0700 as 0755, so other local users could read its files. After a `chmod 600` in the store, a repeated `get -r` left the local file at 0644.

**Cause:** the mirror applied no attribute to a directory, in order to keep it writable. `get -r` set a subdirectory's mode only at its end, and skipped an unchanged file without comparing attributes.

**Fix:** both commands create a directory without the permissions for group and others that its stored mode lacks. An existing one only loses permissions at that step, because a repeated follower sees the creation before a later `chmod`. The mirror applies a directory's `set_attributes` events, and gives a root that it has created the dataset's mode before the first event, every 5 s and at its end. Parents that precede `--from` get their present modes, and those in `.paldera-superseded` the restrictions of the local ones. `get -r` applies mode and time to a skipped file if they differ.

**The first version** had three regressions, which a test by a model that wrote none of it found. It called `chmod` with the exact mode after `mkdir`, which overrode a umask of 077, and cleared an inherited set-group-ID bit for a user outside the group. It also read the root's mode only once, and so kept the temporary 0700 of `cp -a`.

**Cost:** a repeated `get -r` undoes a local `chmod` or `touch`. A `chmod` of a dataset's root is an event of its proposal, so after the first run only a follower of that applies it.

**The second version** looked up a parent that precedes `--from` by its old path, so a renamed private directory got the default mode. The same kind of test found that. The mirror now reads the remaining events once to find the present path. A parent that has been removed gets 0700.

**Tests:** `tests/regressions/test_download_ignores_stored_modes.py` and `test_follow_applies_wrong_directory_modes.py`.
