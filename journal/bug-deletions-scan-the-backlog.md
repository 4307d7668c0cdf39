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

**Result:** all runs had a load average of 140 to 320 on 32 cores, so they must be repeated on idle cores. A control omits the deletions, and ran beside the second run.

| Load | Before, with `ReadScheduler` | First run with the fix | Second run | Control |
|---|---|---|---|---|
| End of the WAN cut: available shards, longest close, catch-up | 123, 5.4 s, over 70 s | 111, 16 s, over 70 s | 128, 2.2 s, 39 s | 128, 0.84 s, 30 s |
| 40,000 datasets: longest close | 3.0 s | 9.2 s | 0.67 s | 0.54 s |
| Backlog with deletions | Grew from 468,000 to 536,000 events | 373,000 cleared in 52 s | | |

The first runs fell into the peak of the load, and had no control. `rm -r` was too slow on that machine to leave a backlog, with or without the fix.

**Cost:** about 26 bytes of memory for each unreplicated file, and one read of its event in the background. A new leader reads its dataset records and its backlog once, and searches wait for that. These costs are calculated, not measured.

**Tests:** `MoveSearchTest` counts the keys that searches scan, with a backlog, among many datasets, and for 64 concurrent searches at new leaders. `IndexAgreesWithAScanOfTheBacklog` compares the answers with a plain scan under random changes, WAN cuts, withdrawn acknowledgements and restarts.
