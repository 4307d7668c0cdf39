# A slow uplink failed every file

**Found by** an independent test, by a model that wrote none of the code.

**Symptom.** Eight writers on a mount whose uplink carried 3.2 MB/s all failed.

**Cause.** The client queued far more than the link carries within an append's timeout. Each timeout sent the rows again, into the same queue, and the shard sealed the segments that got no commit for 5 s. An append to a segment that had been removed then ended the file with "not found".

**Fix.** [A window](append-window.md) keeps the rows in the client until the link has room. A missing chunk counts as a sealed segment.

**Test.** `ClientSlowUplink` in `tests/simulation/client_write_test.cpp` bounds the time and the bytes sent, from 0.2 to 3.2 MB/s and with up to eight clients.
