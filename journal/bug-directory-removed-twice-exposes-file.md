# A close restores the mode of its private directory's removed successor

**Found by:** a review of [the fix for removed directories](bug-recreated-directory-exposes-file.md) by a model.

**Symptom:** while a file is open in a directory of mode 0700, another client removes the directory, creates it with 0755, and removes it again. After the close the directory has 0755, and other users can read the file.

**Cause:** the mount takes a missing directory for one that the site will restore. The site restores the attributes of the name's last removal, and a lookup does not return those.

**Open:** no fix was built. It needs a lookup that returns the recorded attributes, or a commit that carries the expected ones. Restricting every file of a missing private directory would lock out the group of a directory with mode 0750 after a single removal.

**Test:** `test_directory_removed_twice_exposes_private_file` in `tests/regressions/test_recreated_directory_exposes_private_file.py`, expected to fail.
