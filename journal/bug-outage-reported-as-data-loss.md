# Servers that were down counted as lost data

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. During an outage of 15 s a follower gave files up and printed their events. Another test saw `PALDERA_DATA_LOSS` during a split.

**Cause.** A read counted a server that the map had as down like a damaged chunk.

**Fix.** Only damage and servers that were removed from the site count. Otherwise the error is `kUnavailable`, which followers retry. `record-lost` accepts a file with a negative margin. The first version stopped at m+1 failures, so one server that was down hid ten damaged cells, which failed the promise check. A read that has seen damage now waits briefly for its outstanding calls.

**Cost.** A follower waits until the servers return or the file is recorded as lost. S3 answers 503 instead of 500.

**Tests.** `tests/regressions/test_follow_drops_files_during_partial_outage.py` and `tests/simulation/client_read_test.cpp`, which expected data loss before.
