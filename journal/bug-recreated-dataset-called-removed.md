# Followers called a dataset removed that existed again

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. After `rm -r` and `mkdir`, `follow`, the C library, the feed and Python all ended with "removed".

**Cause.** The dataset keeps that state until its next event, and only listings compared it with the parent's entry.

**Fix.** The comparison moved into `read_local_events`, which all of them use.

**Cost.** One lookup for each read of a removed dataset.

**Tests.** `tests/regressions/test_follow_reports_recreated_dataset_as_removed.py` and `tests/regressions/test_follow_calls_recreated_dataset_removed.py`.
