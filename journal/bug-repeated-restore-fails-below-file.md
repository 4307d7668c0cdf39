# A repeated `restore -r` failed below a restored file

**Found by:** an independent test of the command line, by a model that wrote none of the code.

**Symptom:** a directory was deleted, and later a file of its name. The first run restored the file, and the second exited with 1 for the directory's files.

**Cause:** a name counted as in use only if the path itself existed.

**Fix:** a path below a file is skipped too.

**Test:** `tests/regressions/test_repeated_restore_fails_below_restored_file.py`.
