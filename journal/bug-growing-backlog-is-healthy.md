# A backlog that grew on idle links was `ok`

**Found by** an independent test of the system's limits, by a model that wrote none of the code.

**Symptom:** replication applied 300 events a second while 1,000 small files arrived. No new file became remote-safe, and `status` had no finding.

**Cause:** `backlog_filling` looks at bytes, of which small files have few, and `replication_stalled` needs a rate of 0.

**Fix:** the site's history keeps the number of backlogged events, and `backlog_growing` is a warning once that has risen in each of the last 10 minutes, whatever the cause. The slow replication itself has [its own fix](move-index.md).

**Rejected:** the age of the oldest unacknowledged event. It is exact, but each shard would read the record of every backlogged dataset for its summaries.

**Limit:** a backlog that stays level, or falls in one minute of ten, gives no warning.

**Test:** `HistoryRecorderTest.CountsTheMinutesInWhichTheBacklogHasGrown`.
