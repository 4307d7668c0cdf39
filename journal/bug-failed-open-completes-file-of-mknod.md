# A failed open completed a file of `mknod`

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a writer was killed during `open(O_TRUNC)` after its `mknod`, as in `tar --xattrs --overwrite`. In 42 of 300 attempts the empty file passed as complete.

**Cause:** the OPEN ended the watch of the creator. The signal then aborted the SETATTR, and the kernel sent RELEASE without the FLUSH at which a signal is noticed.

**Fix:** a handle that ends before any write or FLUSH of the file does not count as its first open.

**Tests:** `test_failed_open_completes_file_of_mknod`.
