# `get` resumed a partial file whose sync had failed

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. The second run exited with 0, and most blocks were wrong after a remount.

**Cause.** The kernel marks pages clean when their writeback fails, so the second run verified the cache and synced nothing.

**Fix.** A failed `fdatasync` discards the partial file.

**Cost.** The download starts again.

**Tests.** `tests/regressions/test_get_resumes_partial_file_whose_sync_failed.py`.
