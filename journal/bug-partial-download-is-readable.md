# Other users could read the partial download of a private file

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** after an interrupted `get` of a file with mode 0600, another user read 8 MiB of it from `.paldera-*.partial`.

**Cause:** the hidden file was created with mode 0666 less the umask, and got the stored mode only at its publication. So was the temporary file of a small download on a file system without `O_TMPFILE`.

**Fix:** both are created without the permissions for group and others that the stored mode lacks. A resumed download removes them from the existing file.

**Test:** `test_partial_download_of_private_file_is_readable` in `tests/regressions/test_download_exposes_private_files.py`.
