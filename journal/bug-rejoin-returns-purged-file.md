# `rejoin` brought a purged file back

Found by an independent test of the two sites, by a model that wrote none of the code.

**Cause.** The merge expected "not found" for a purged file, but a server can open one until the purge is replicated.

**Fix.** It skips the ids of all purge events, which also covers empty files, and reports the purge of a common file as not repeated.

**Cost.** An unreadable purged file is no longer reported as lost.

**Tests.** `tests/regressions/test_rejoin_brings_back_purged_file.py`; `DeletedLinkIsSetAsideAndPurgedEmptyFileIsNot` in `tests/simulation/rejoin_test.cpp`.
