# Wrong answers for which the kernel gives the mount no say

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** see the table.

**Cause:** FUSE sends no request, or has no field for the answer.

**Not fixed:**

| Case | What was tried |
|---|---|
| `sync` and `syncfs` save no open file | Linux sends `FUSE_SYNCFS` only to virtiofs and `fuseblk`. Protocol 7.47 adds `FUSE_HAS_SYNCFS` for root's mounts; the test kernel, 7.3, offers 7.46, so that could not be tested and was not built. The bytes are saved within about 1 s anyway |
| `F_GETLK` names a process for the lock of an open file description | The kernel translates the reply as a process id, and gives 0 for an unknown one, never -1 |
| A directory's link count is 1 | It is the convention for "not counted", as on Btrfs, and `find` follows it. A true count needs a stored counter, which is a feature |
| The write-back of a mapping replaces a time that `utime` has set since the store | The kernel does not report when a page became dirty. Keeping the time would hide later stores from `rsync`, and POSIX permits the update until the next `msync` |
| A killed process holds the file only in an idle io_uring | Watching every closer would mark complete files whose writer is killed just after its close, [which was a bug](bug-closed-file-of-signalled-writer.md). Only the ring's `fdinfo` names the file. Finding that needs a scan of the descriptors at every close, which took 16% of the mount's time in 0.6.0, and misses a ring without a descriptor |
| `mv` to another file system deletes what is written meanwhile | The kernel refuses that rename before any lookup of the names, so the mount sees what `cp` and `rm` send. Refusing a removal by a process that has read an open file was considered: it breaks programs that read a child's log and then clean up, and misses files that are closed meanwhile |
| `shutil.move` after `ESTALE` | The kernel repeats a rename after the first `ESTALE`, and the mount cannot tell which is the last. Making a mover after each would refuse the next open of a name that the repetition has found missing |

**Tests:** `tests/regressions/test_mount_requests_that_linux_omits.py` is expected to fail.
