# Repeating `get -r` onto the mount failed

**Found by:** a model's review of the command line, and then reproduced.

**Symptom:** the second run reported `EPERM` for every file and link, and stored a whole `.paldera-*.partial` for each file of 16 MiB or more. The first run published temporary names for links and such files.

**Cause:** the mount refuses the attribute `user.paldera.source`, so every file is downloaded again, and it then refuses the rename that would replace the first copy.

**Fix:** outside staging datasets, an existing file with the same bytes is kept, and a download has no resumable state, which could not be reopened there. A new link is made under its own name, and an equal one is kept. Skipping a file by its size and checksum was rejected, because two files can share those.

**Cost:** the repetition still downloads every file, and reads the first copy.

**Test:** `tests/regressions/test_repeated_get_onto_mount_fails.py`.
