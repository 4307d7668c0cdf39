# A restarted primary waited for North's replication queue

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** after a restart of all its servers, with a healthy WAN and over 64 datasets of a shard in the backlog, the primary served no user until that queue had emptied. No release had this bug: it came with [the history gate](unknown-history.md).

**Cause:** North compares a shard when it sees a new leader at the primary. It saw leaders only in the listing of the backlog, which waits until every listed dataset has had a slot.

**Fix:** while datasets wait for a slot, the replicator asks for the primary's leadership every 2 s.

With real processes, 600 datasets and links of 500 kB/s, ingest then waited for 1.6 s instead of over 240 s.

The test first used simulated links of 200 kB/s. There the pages and copies of 64 datasets queue for 20 to 30 s, requests time out, and the comparison took under a minute with one build and longer with the next. That is the collapse of replication on very slow links, which [has a fix of its own](bug-many-datasets-collapse-slow-links.md) and the test `CongestedRestartTest`. The other test uses 1 MB/s, and fails without the fix.

**Test:** `BackloggedRestartTest.PrimaryIsComparedWhileDatasetsWaitForASlot`.
