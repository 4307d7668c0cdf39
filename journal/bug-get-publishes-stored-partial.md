# `get -r` left a truncated file and exited with 0

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. The tree held a stored `.paldera-*.partial`, whose download replaced the partial file of another. A stored `.paldera-superseded` stopped `follow` for good.

**Cause.** Stored names could be those of the download's own state.

**Fix.** `get` and `follow` report and skip such names, with exit status 1. Filtering them in `put` would miss those that are already stored.

**Cost.** Such a file can be fetched only by itself, under another name.

**Tests.** `tests/regressions/test_get_publishes_stored_partial_file_as_its_target.py` and `tests/regressions/test_follow_stops_at_removal_of_stored_superseded_directory.py`.
