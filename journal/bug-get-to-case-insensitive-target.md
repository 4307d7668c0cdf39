# `get -r` overwrote a file on a target that ignores case

An independent test of the command line, by a model that wrote none of the code, left this as a lead. Of `Frame` and `frame`, one replaced the other.

**Cause.** Any existing entry counted as an older version of the same name.

**Fix.** Before an entry is replaced or a directory reused, a probe with swapped case shows whether the directory folds names. If so, it is listed, and another spelling is an error. Two files with equal bytes still share a name. Unicode normalization is detected only for names that also fold by case or have no ASCII letter.

**Cost.** A listing of the directory for each such replacement.

**Tests.** `tests/cluster/test_cli_downloads.py`, on a FUSE file system.
