# `restore -r` restored an old file that blocked a newer tree

An independent test of the command line, by a model that wrote none of the code, left this as a lead. The file `a` returned, and the files of the later directory `a/` then failed.

**Cause.** Paths were restored in their order, whatever their times.

**Fix.** A first pass finds the last deletion below each directory. Of a file and a directory of one name, the later returns and the other is skipped.

**Cost.** The deleted files are listed twice.

**Tests.** `tests/cluster/test_cli_downloads.py`.
