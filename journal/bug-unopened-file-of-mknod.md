# A file of `mknod` was published empty and complete after its creator was killed

**Found by:** an independent test of the mount, by a model that wrote none of it. The killed creator was found in a review of its report.

**Symptom:** if `tar --xattrs` was killed between `mknod` and `open`, the name got an empty, unmarked file, in both kinds of dataset. An unlinked file of `mknod` blocked `finish` for 10 s, and stopping the mount waited as long.

**Cause:** [the first fix](bug-mknod-of-regular-file.md) closed a staged file at once, and a write-once file after a timeout. The mount learns of a signal from the close of a descriptor, and this file has none. The timeout was a task of the worker, which an unmount joins.

**Fix:** both kinds stay open, and the mount watches the creator. At the timeout or the unmount, only a normal exit makes the file complete. A creator that still runs may be a suspended tar, so its file is marked incomplete. An unlink closes the file, and the timeout is cancelled with it.

**A gap in that fix,** which another such test found: `truncate` by path, and the unlink of one of two hard links, still closed the file as complete, because it had no descriptor. Before its first open it now stays open for as long as it has a name.

**Cost:** a long-running program that uses `mknod` for an empty file gets it marked incomplete, and so does any program before Linux 6.15. An unopened staged file keeps its lease, and delays `finish`, for 10 s.

**Tests:** `tests/regressions/test_unopened_file_of_mknod.py`.
