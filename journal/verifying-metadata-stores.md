# Verifying the metadata stores

## The problem

One flipped bit in the first block of a table file gave zeros in a file, a short `ls` with exit status 0, and a truncated snapshot that then became the shard. With a different bad block in each replica, one `admin fsck` made every store erase itself. `tests/cluster/test_store_damage.py` has the four cases. On 0.1.0 the listing has 2,137 of 4,000 files.

There were three causes: a bug of RocksDB 7.8.3, a design that believed whatever the engine returned, and a recovery that erased first.

## The engine's bug

The merging iterator loses the status of a level when it steps from one table file to the next (upstream pull requests 11782 and 11785). That step passes through a sentinel key, which exists only for range tombstones.

| Option | Outcome |
|---|---|
| Link 8.5.2 or later | Debian 12 has only 7.8.3, and the installation uses only Debian's packages |
| `ignore_range_deletions` on every scan | Reports the flipped bit, but returns the keys of a discarded replica. Stores of format 1 already contain range tombstones |
| No `DeleteRange`, or a new key prefix for each copy of a replica | Not built. The first writes one tombstone for each key, and neither helps a store of format 1 |
| **Ignore range tombstones while the store has none; otherwise repeat the scan that way for its status** | Chosen. A table property marks files with range tombstones for compaction, so the repetition ends |

Wrong guess: that compactions of 7.8.3 drop keys in the same way, as the upstream release note says of later versions. A forced compaction over the flipped bit fails with `Corruption` and keeps the keys; `rocksdb_damage_test.cpp` checks that.

## Proving reads

| Option | Outcome |
|---|---|
| Counts in the state machine for each directory, event list and extent list | Not built. It needs one piece of logic for each reader and a format gate, and proves no absent key |
| One level of buckets, and a total that only the scrub checks | Not built. An engine that skips a table file restores a bucket's keys and its record together, and they agree with each other |
| **A tree of buckets with its root in the position record** | Chosen. A restored bucket contradicts its parent. The digests are sums, so the root does not depend on the bucket boundaries, which differ between replicas |

A cached bucket holds its keys and their hashes. An absent key and an empty range therefore need no call of the engine. A bucket's scan ends at its expected count, so it does not step over the tombstones behind it.

Each changed bucket costs one more memtable insertion on each level, and a profile shows those insertions first. So a replica buffers its changes, which is free of risk because the store has no write-ahead log anyway. The buffer also merges the repeated writes of the dataset record and the position.

`metadata_benchmark` with 100,000 files, CPU time of the applying thread, range of three simultaneous runs on a machine with a load average above 40:

| Variant | Close, 1 per command | Close, 16 per command | Random lookup | Page of 1,000 entries |
|---|---|---|---|---|
| Unverified | 49 to 55 µs | 11 to 15 µs | 8.6 to 11 µs | 0.6 to 0.9 ms |
| Tree, buffer of 256 keys | 26 to 42 µs | 20 to 29 µs | 14 to 15 µs | 1.1 to 1.5 ms |
| Tree, buffer of 512 keys (chosen) | 25 to 30 µs | 16 to 22 µs | 12 to 14 µs | 1.2 to 1.3 ms |

A larger buffer would block the event loop for longer, which [the batch size](shard-log-batch-size.md) was chosen to avoid. `commit_benchmark` with 64 clients gave 21,000 to 60,000 commits/s before and 23,000 to 48,000 with the tree, in three alternating runs at a load average of 100: the noise exceeds any difference.

## Recovering from damage in every store

RocksDB cannot overwrite a bad block: compactions and scans keep reading it. So the store is renamed, and a new one is seeded. The set-aside stores of a shard stop at different log positions, so their keys cannot simply be merged. One of them is the source, the others supply only the ranges that it cannot read, and the source's digest decides whether the result is its state. That fails only if a damaged range changed between the positions, and then another source is tried.

The first version leaked one snapshot for each failed attempt, and reached the server's limit of 64 within seconds, which would have blocked the seeding of other shards. A new snapshot now replaces the requester's earlier one.

## Comparing replicas

The tree cannot see a state that was wrong when it was written: a bug in a state machine, or a truncated store of format 1 that was migrated. Each replica therefore asks its peers for their digests and judges only itself, so no message can make another server erase anything. Loaded replicas are never at the same position, so all of them also record a digest after the entries that cross a multiple of 256 KiB.

## What the simulator catches

With its two silent faults, the simulator fails at seed 3 without the verification of buckets and at seed 18 without that of values. It does not notice unverified scans in 100 seeds, probably because a bucket is loaded, or a value read, before a scan reaches the damage. That mutation and those of the recovery, which need damage in several stores at once, have scripted tests instead. Later changes of the scenario moved those two first failures to seeds 90 and 114, so their patches name the scripted test too.

## Cost on a running cluster

With 1,024 readers of 195,000 small files in one dataset on a default local cluster, reads fell from about 18,000 to 9,000 files/s. In one profile the leader's loop was 98% busy: `DigestTree::get_value` took 58% of the samples, of which the scans that load uncached buckets took 31% and the point reads 20%.

A cached key took about 100 bytes, so 16 MiB held a quarter of that dataset, and most lookups scanned two leaves and then read the same two keys again.

| Option | Outcome |
|---|---|
| Store each leaf as one RocksDB value | Not built. One read would prove a key, but a scattered insertion would write 4 KiB |
| Store a leaf's hashes in its record | Not built. It adds 200 bytes to each scattered insertion, and beyond the cache the scan of the parent's records costs what the leaf's scan did |
| **Cache a leaf's hashes without its keys** | Chosen. A hash covers key and value, so finding it among the leaf's hashes proves a value: about 17 bytes for each key. Only an absence, a scan or a change needs the keys, which are now packed into one string. A read that loads a leaf takes its value from that scan |
| **A direct-mapped cache of recent values** | Chosen, for the dataset, directory and segment records that every lookup reads. A cached value needs the same proof as a stored one, so nothing invalidates it |
| Drop a leaf's keys only at its eviction | Failed in a unit test: each reloaded leaf evicted several that had only hashes, and a cyclic pass never converged. A leaf that was loaded for a present key now drops its keys at once |

The digests and their records are unchanged. CLOCK replaced the LRU list, whose updates missed the CPU's cache on every level. RocksDB's last level lost its filter, because the tree proves absences.

200,000 files in one dataset, 16 servers, CPU time of the busiest thread for each read. The machine was overloaded, so only runs at the same time compare:

| Load average | 0.1.0, µs | Current, µs | Files/s |
|---|---|---|---|
| 12 to 17, in turn, before these changes | 55 | 116 | 15,000 against 7,800 |
| 53, with keys dropped only at eviction | 70 | 80 | 9,100 against 8,100 |
| 88 | 79 | 57 | 4,100 against 3,600 |
| 82 | 82 | 62 | 4,000 against 3,700 |

In the last two runs the leader was busy for at most a third of the time, so their rates measure the machine's other load. The site's total CPU time was 16 to 31% higher than in 0.1.0. In the one profile, the excess had compactions that the writes had left, and the scrub, which grows with the duration. A quiet run must confirm the rate. A lookup now spends 18% of the thread in two point reads of RocksDB, against 37% in five.

### Writes

With 4,096 writers, names arrive scattered, so a file caused three scattered memtable insertions instead of one: its entry, and the records of two levels. They merge only within a batch. The buffer grew to 2,048 keys once [a worker thread writes it](one-dataset.md#the-leaders-thread), and a tick now writes it only when the replica is idle.

| 200,000 files in 14 datasets, simultaneous with 0.1.0 | Site's CPU µs for each file | Files/s |
|---|---|---|
| Written at every tick, load average 87 | 265 against 196 | 8,900 against 9,900 |
| Written when full or idle, load average 60 | 198 against 178 | 26,300 against 22,000 |

The tree's update remains: 16 µs on the four replicas together. In one dataset the total was 212 against 166 µs. Deferring the records behind a journal of their changes would merge at most two updates of a leaf here, and was not built.

The idle rule first made a cluster test hang. A server that stopped within two ticks of its last command had written nothing, so its next log segment began at position 0 and nothing was trimmed. A replica now writes its buffer when it stops.

## Verification as built

T is the site's `failure_timeout`.

A replica does not trust its storage engine. It maintains a digest of its state on the write path: the number of keys and the sum of a 64-bit hash of each key with its value.

- Up to 32 adjacent keys form a bucket, up to 32 adjacent buckets form a bucket of the next level, and so on up to one root. Each bucket has a record with its first key and its digest. The root's digest is stored with the log position.
- A bucket is read whole and compared with the digest in its parent before it is used. A cache of verified buckets, an eighth of `metadata_memory`, then proves each value, each absence and each step of a scan. For values it needs only the hashes, about 17 bytes for each key.
- All readers use this one path: lookups, listings, event reads, extent scans, the state machine and snapshots. A mismatch fails the store before anything is answered.
- Changes are buffered for up to 2,048 keys or until the replica is idle for T/5, and written in one batch with their buckets' records and the position.

| Background check | Finds | Pace on each server |
|---|---|---|
| Scrub of the keys | Damage that no read has touched | 5,000 keys/s |
| Scrub of RocksDB's files | A bad block, also in an index or an overwritten value | 2 MiB/s |
| Comparison of digests | A replica whose state is consistent but wrong | Every 20 T |

A scrub starts 20 T after the server, and pauses for 1,200 T between passes. Replicas compare their digests at their current position and at the last 16 multiples of 256 KiB of the log. A replica, the leader too, discards its state and is re-seeded only if more than half of all replicas report the same other digest. Any other difference is logged as an error.

A replica of format 1 computes its buckets in the background, 256 keys at a time, while it serves. Until it has finished, its remaining keys are unverified, it does not vote, and it is a source of snapshots only if no replica has a digest.

A damaged store is renamed to `metadata.damaged-N` in the state directory and opened read-only, and the server re-seeds all its replicas into a new store. It erases the old one once etcd confirms that each of its replicas is complete, and the new store is flushed. Until then the state directory holds both.

If no working replica is left, a set-aside store is the source. A range that is damaged there comes from the other copy with the nearest position, and the source's digest proves that the range was equal. So a shard survives different bad blocks in all of its stores. If a range is damaged in every copy, or no combination matches a digest, the shard stays unavailable and every set-aside store is kept.
