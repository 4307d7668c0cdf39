# One dead follower stopped the closes of a large shard

Found by an independent test, by a model that wrote none of the code. A shard had 2 million files and got 2,000 files/s. About 12 s after one follower was killed, stopped in maintenance or emptied, no close succeeded for 17 to 23 s. The stall grew with the shard.

**Cause.** The log is trimmed only below what m+1 replicas have flushed. With m left it reached its limit, which is an equal share of half of the flash, and ingest waited until a replacement had imported the whole state.

**Fix.** The log [may exceed its share](log-growth-with-incomplete-replicas.md) while a replica is incomplete, and the shard with the largest log is seeded first.

**Test.** `src/shardlog/log_growth_test.cpp` and `seed_queue_test.cpp`.

**Cost.** Logs take more flash during a seed. Once they fill half of a server's flash, healthy shards on it wait at a third of their limit, until their next trim.
