# A forced unmount published an open file as complete

**Found by:** a review of the code, by a model.

**Symptom:** after a close that was not the last, `umount -f -l` and the writer's exit, each within 1 s, the partial file had no mark.

**Cause:** FUSE reports both kinds of unmount as `ENODEV`, and drops queued RELEASE requests. The mount took an end of the superblock within 1 s for an ordinary unmount.

**Fix, in part:** an ordinary unmount disconnects while it destroys the superblock, and a forced one before. At `ENODEV` the mount calls `ustat`, which waits for a superblock that is being destroyed and fails with `EINVAL`, but gives `ENOTCONN` for a live one. The window shrinks from 1 s to the mount's reaction time. `FUSE_ABORT_ERROR` marks only an abort through sysfs, and a lazy unmount leaves `/proc/mounts` at once, so neither helps.

**Cost:** a forced unmount within milliseconds of a last close drops its RELEASE, and now marks that complete file: 12 of 16 with consecutive system calls, and 0 of 8 after 5 ms.

**Not fixed:** a mount that does not run between the unmount and the writer's exit sees the same as after a last close and an unmount. Marking both would mark 1 of 15 complete files. Architectures without `ustat` keep the old window.

**Tests:** `tests/regressions/test_forced_unmount_publishes_open_file.py`, whose second test is expected to fail.
