# Memory pressure reset the modification time of an open staged file

Found by an independent test of the mount, by a model that wrote none of the code.

**Cause.** Eviction stored a row again that was already saved. The next commit then made a version without a write, which clears the time. These rows were also missing from the writer's count of a version's extents, so a second independent test could exceed the limit of 8,192 and fail an open file for good.

**Fix.** Eviction drops a saved row and keeps its checksum, as a close does. Setting the time again would have hidden the spurious version.

**Tests.** `tests/regressions/test_eviction_resets_staged_modification_time.py` and `test_evicted_rows_exceed_extent_limit_of_staged_version.py`.
