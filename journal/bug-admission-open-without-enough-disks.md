# Admission was `open` while fewer than k+m servers had a disk

Found by an independent test of the operator's tools, by a model that wrote none of them. Two of eight servers at 4+3 lost their only disk. Every write failed after its timeout, and `status` had only a warning.

**Cause.** The manager counted the servers with working flash, but a server without a working disk refuses data chunks too.

**Fix.** Such a server reports `lacks_working_disk`, and does not count. A capacity of 0 cannot stand for that, because a server without configured disks accepts chunks.

**Test.** `tests/regressions/test_status_is_open_without_enough_disks.py`.
