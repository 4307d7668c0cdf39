# Two followers of one directory left wrong bytes

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. Both applied the same rename.

**Cause.** Nothing excluded a second follower, and the checkpoint is read once.

**Fix.** A follower takes `flock` on the directory, and on each dataset's directory while it applies events there. A second one exits with 1. A network file system may not exclude followers on different hosts.

**Tests.** `tests/regressions/test_two_followers_of_one_directory_leave_wrong_bytes.py`.
