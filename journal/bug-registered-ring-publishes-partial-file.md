# The mount publishes the partial file of an io_uring that has no descriptor

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** a writer registered its file and its ring's own descriptor, and closed both descriptors. The close published 4 of 8 bytes as complete, and the next write failed.

**Cause:** the mount [reads a ring's table from the `fdinfo` of its descriptor](bug-io-uring-writer-publishes-partial-file.md). `/proc` has that table nowhere else.

**Not fixed:** no fix was built. Such a ring usually shows in `/proc/PID/maps`, but its files do not. The mount would have to read `maps` at every close, and leave all files of such a process to RELEASE, so that each of its closes would return before the publication.

**Test:** `test_registered_ring_publishes_partial_file` in `tests/regressions/test_io_uring_writer_publishes_partial_file.py` failed in 0.6.0.
