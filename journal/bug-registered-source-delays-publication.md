# A registered file of the same base name lets the last close return before the publication

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** a copier registered its source with an io_uring, and wrote a file of the same base name on the mount. After its close, another mount got `ENOENT` for 36 of 40 files.

**Cause:** the [fix for io_uring writers](bug-io-uring-writer-publishes-partial-file.md) compared only base names, and so left the publication to RELEASE.

**Fix:** the mount resolves a matching path below the process's root with `RESOLVE_CACHED`, and ignores it if it is on another device.

**Not fixed:** a source on the same mount, a path that the kernel's cache cannot resolve, and kernels that show only base names. An uncached lookup could wait for the mount that makes it. Comparing whole paths was rejected: a bind mount or a renamed directory gives the written file another path, and a missed registration publishes a partial file as complete.

**Tests:** in `tests/regressions/test_io_uring_close_detection_errors.py`, the test of a local source passes, and `test_registered_source_on_mount_delays_publication` failed in 0.6.0.
