# A mount without free descriptors published a killed writer's file as complete

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** after 1,280 calls of `mknod` within 10 s, the partial file of an unrelated, killed writer appeared under its name, unmarked. Without `mknod`, a mount with 16 threads at a site of 40 servers stalled for 60 s and failed with `EIO`.

**Cause:** each unopened file of `mknod` holds a pidfd, and each thread two connections to each server, but the mount kept the usual soft limit of 1,024 descriptors. It took every failure to read `/proc` for the end of a process, so it did not see the signal.

**Fix:** the mount raises its limit to the hard one. If the inspection of an opener, writer or closer still fails with `EMFILE`, `ENFILE` or `ENOMEM`, the file is marked incomplete and its `close` fails with `EIO`.

A review found that this missed the polling of inherited mappings, which dropped a child that it could not inspect and so missed its signal. The check now covers that, `pidfd_open` and the netlink socket, and an incomplete scan for the owners of sockets is not cached.

**Cost:** such a file is marked even if it is whole.

**Tests:** `tests/regressions/test_mount_without_descriptors_publishes_partial_file.py`; `src/fuse/exhaustion_check_test.cpp`.
