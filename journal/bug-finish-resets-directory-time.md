# `finish` set a directory's modification time back

Found by an independent test of the mount, by a model that wrote none of the code.

**Cause.** The event of a staged directory carried its explicit time, or its creation time, although later changes of its names had replaced that.

**Fix.** In format 3 it carries the time that the directory showed.

**Test.** `tests/regressions/test_finish_sets_directory_time_back.py`.
