# Every deletion scanned the backlog and all datasets

**Found by:** an independent test at the system's limits, by a model that wrote none of the code.

**Symptom:** in 0.6.0, on idle cores:

| Load | Effect |
|---|---|
| A WAN cut ends with 300,000 files and 256 deletions in the backlog | 7 of 128 shards stayed available, closes took 70 s, and writes failed |
| 1,500 deletions among 500,000 unreplicated events, or `rm -r` of 400,000 files | Replication fell from 15,000 to 300 events/s |
| 256 deletions at a site with 40,000 datasets | Closes took 5 s |

**Cause:** for each page of deletions that North applies, and each page of purges, every shard of the primary read all of its unacknowledged events and all of its dataset records, to find the targets of moves.

**Fix:** each leader reads an unacknowledged event once, into [an index in memory](move-index.md). A search reads only the events with a source's size and checksum.

**Result:** with a load average of 170 to 320 on 32 cores, a backlog with deletions grew from 468,000 to 536,000 events in 90 s before the fix. With it, one of 373,000 cleared in 52 s. That load hid any effect on the latency of closes, which remains to be measured on idle cores.

**Cost:** about 26 bytes of memory for each unreplicated file, and one read of its event in the background. A new leader reads its dataset records and its backlog once, and searches wait for that. These costs are calculated, not measured.

**Tests:** `MoveSearchTest` counts the keys that searches scan, with a backlog, among many datasets, and for 64 concurrent searches at new leaders. `IndexAgreesWithAScanOfTheBacklog` compares the answers with a plain scan under random changes, WAN cuts, withdrawn acknowledgements and restarts.
