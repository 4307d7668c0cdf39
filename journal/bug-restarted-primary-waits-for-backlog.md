# A restarted primary waited for North's replication queue

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** after a restart of all its servers, with a healthy WAN and over 64 datasets of a shard in the backlog, the primary served no user until that queue had emptied. No release had this bug: it came with [the history gate](unknown-history.md).

**Cause:** North compares a shard when it sees a new leader at the primary. It saw leaders only in the listing of the backlog, which waits until every listed dataset has had a slot.

**Fix:** while datasets wait for a slot, the replicator asks for the primary's leadership every 2 s.

**Test:** `BackloggedRestartTest.PrimaryIsComparedWhileDatasetsWaitForASlot`.
