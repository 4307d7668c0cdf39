# `tar --xattrs` could not extract a file with extended attributes

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** tar failed with `EPERM` for each such file, in both kinds of dataset.

**Cause:** GNU tar creates the file with `mknod(S_IFREG)`, sets its attributes, and then opens it. The mount refused every `mknod`.

**Fix:** a write-once file cannot be opened for writing after its publication, so it is saved as a draft that reserves its name, and stays open until the last close of its writers, or for 10 s if it gets none. That case had [further bugs](bug-unopened-file-of-mknod.md).

**Cost:** one more commit for such a file. An open that is delayed by over 10 s fails with `EPERM`.

**Tests:** `tests/regressions/test_tar_cannot_extract_files_with_extended_attributes.py`.
