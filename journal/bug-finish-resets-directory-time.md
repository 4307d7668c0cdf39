# `finish` set a directory's modification time back

Found by an independent test of the mount, by a model that wrote none of the code.

**Cause.** The event of a staged directory carried its explicit time, or its creation time, although later changes of its names had replaced that.

**Fix.** In format 3 the events of its entries are later than its own, so that they replace an outdated explicit time again. An empty directory, or one without an explicit time, gets the time that it showed. The first attempt did that for every directory, and `get -r` after a finish then no longer restored the times that `put -r` had stored.

**Test.** `tests/regressions/test_finish_sets_directory_time_back.py`.
