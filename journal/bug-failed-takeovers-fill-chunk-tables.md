# The chunks of failed takeovers fill the chunk tables

**Status:** open. The rule that causes it is older than release 0.6.0.

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** no shard could open a log segment, although all servers and devices worked and flash was 8% used. Each flash device of 512 MiB held 2,043 of 2,043 chunks. It happened in two ways:

- Takeovers of 256 shards timed out for 4 minutes on starved CPUs, and then all 16 servers restarted once. 18 shards returned.
- Two of 7 servers stayed down after a power failure, and the others restarted 22 times. No shard returned when all 7 ran again. After 10 restarts, all returned within 10 s.

Larger devices need proportionally more failed takeovers.

**Cause:** every attempt creates m+1 chunks before its fence, and more with hedging. Only garbage collection deletes those of a failed attempt. After its server restarts, `may_belong_to_lost_record` keeps such a chunk until a later log segment is published, in case etcd has returned to an older state. A publication needs new chunks, which a full table refuses.

**Fix:** none yet. Deleting every empty chunk is unsafe: the published open log segment of an idle shard is empty too, and its shard cannot continue without it once etcd has its newer state again.

**Tests:** `UnpublishedChunkTest.FailedTakeoversFillTheChunkTables`, expected to fail, and its control `ShardResumesAfterFewFailedTakeovers`.
