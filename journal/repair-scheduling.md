# Repair scheduling: margin order against first come

## Problem

Sparse files have no seeks, and no test site has 960 full disks, so a real run cannot show whether a repair policy is
good. `tests/rebuild_model` runs the real placement, `RepairScheduler` and `DiskScheduler` in virtual time: 3.27 million
segments of 256 MiB chunks, 8 ms seeks, 200 MB/s, random 1 MiB client reads for 30% of each disk's time, and drain always
backlogged at 41 MB/s. It assumes 2 s for detection. It has no network and no degraded reads. Its later calibration
used modelled disks, not real ones. The failed devices always share at least one stripe.

## Both designs

Both are policies of one scheduler, in the same commit. The conventional one serves segments in arrival order, from the
first k available chunks, at one disk priority. It keeps the load-aware choice of destination, which flatters it and the
placement groups. Times with ≈ are extrapolated linearly from the first 15 minutes (RAID: 2 hours). A percentage is the
part of the critical segments that was done after 15 minutes. Seed 1.

| Default disk model | Target | Margin order | Conventional | 200 groups per disk | RAID groups of 14 |
|---|---|---|---|---|---|
| One disk: full protection | 30 min | **48 min** | 66 min | ≈ 2.1 h | ≈ 68 h |
| Two disks: none misses 2 | 60 s | 49 s | 10% | 8% | ≈ 135 h |
| Three disks: none misses 3 | 10 s | 8.8 s | 10% | 6% | ≈ 200 h |
| Server and two disks: none misses 3 | 30 s | 19 s | 8% | 8% | ≈ 200 h |
| Busiest disk's reads over the mean | 1.05 | 1.050 | 1.178 | 3.4 | 94 |
| Client p99, one disk (42 ms without) | 1.25x | 45 ms | 44 ms | 43 ms | 44 ms |

Seeds 2 and 3 gave 55 and 52 s, 8.0 and 8.5 s, 18 and 19 s for rows two to four.

| Pessimistic: 41 MB/s of writes take all of a disk's time | Margin order | Conventional | 200 groups | RAID |
|---|---|---|---|---|
| One disk | ≈ 2.6 h | ≈ 3.0 h | ≈ 4.1 h | ≈ 140 h |
| Two disks | 81 s | 5% | 4% | ≈ 270 h |
| Three disks | 14 s | 10% | 3% | ≈ 420 h |
| Server and two disks | 25 s | 2% | 4% | ≈ 420 h |
| Client p99, one disk (56 ms without) | 61 ms | 60 ms | 58 ms | 61 ms |

What margin order costs in drain, in MB/s on each disk that takes part:

| | Undisturbed | One disk | Two disks | Three disks | Server and two disks |
|---|---|---|---|---|---|
| Default | 41.0 | 41.0 | 36.8 | 35.0 | 29.1 |
| Pessimistic | 28.7 | 22.5 | 17.4 | 13.0 | 12.0 |

In the default model the conventional policy costs no drain, and the critical phases of margin order cost about 0.2 TB of
raw flash. We kept margin order: for that price, segments near loss are safe in seconds and not hours.

## What each change gained

The measure is the part of a one-disk rebuild that is done after 400 s, with 4 MiB reads and 6 repairs per disk unless
the row says otherwise.

| Change | Done | Remark |
|---|---|---|
| First version | 1.9% after 200 s | No repair parameter moved it beyond 2.2% |
| Repair and drain alternate in turns of 100 ms | 10.8% | Paced 1 MiB drain writes had put a seek before nearly every slice of both |
| 1 MiB reads | 6.8% | Also what a disk does if it queues the slices of a read one by one |
| 16 MiB reads | 14.0% | 192 MiB of memory per repair; we chose 8 MiB |
| 3 repairs per disk | 9.0% | A repair waits for the slowest of ten disks |
| 12 repairs per disk | 11.7% | We chose 8 |

Without drain and with 8 MiB reads, the busiest disk read 1.066 times the mean when sources were ranked by repairs in
flight. Adding the bytes assigned so far gave 1.054, and 8 repairs per disk 1.048.

## The whole services in the simulator

One run of the real services on 20 servers with 6 disks each (10+4, 1,800 segments of 64 KiB chunks, 200 KB/s disks, no
other load) checked the parts that the model leaves out. Within 1 s of two disk failures and a server crash the status
showed 6 segments at margin 1 and 76 at margin 2. Margin 1 was clear after 4 s and margin 2 after 7 s. The server's
remaining 1,276 chunks waited for the grace period of 300 s and then took about 30 s. The busiest disk read 1.20 times
the mean, with only about 55 chunk reads per disk and the rest served from flash.

## Wrong guesses

- We expected the repair scheduler's parameters to decide the rebuild time. The interleaving on each disk mattered far
  more.
- Repair's share of 50% or 80% was at first taken from client reads as well as from drain. Client p99 rose to 0.9 s
  after two disk failures and to 3.9 s after a server and two disks. With only a floor against clients it is 46 and
  47 ms.
- We expected scheduling to reach 30 minutes for one disk under any load. It does without ingest (27 minutes; 16 on idle
  disks). During a burst it cannot: 30 minutes need 81 MB/s from each disk, or 41% of its time. Clients take 30%, drain
  21%, and the seek back after each client read about 13%. What is left is a code with cheaper repair, or giving up drain.

[A later round](one-disk-rebuild-time.md) looked for the missing minutes again, and added flash and the probability of loss.

## Repair from flash stalled ingest

When all six devices of one server were destroyed under paced ingest, writers stalled for over 2 s, although no server was silent. The campus profile never showed it, because its chunks have 200 kB. With large chunks every repair read 10 slices of 8 MiB at once. That size pays for a disk's seek, but flash has no scheduler, so the reads occupied the event loops, and healthy servers missed their append timeouts.

A segment that is wholly on flash is now read in slices of 256 KiB. One site of 16 servers on tmpfs, `bench ingest --rate 300MB/s --duration 12s`, devices truncated after 5 s, old and new alternating while the machine's load average fell from 65 to 29:

| Slice | p99 ms | Longest stall ms |
|---|---|---|
| 8 MiB | 648, 1,310, 860 | 352, 1,623, 950 |
| 256 KiB | 216, 75, 64 | 270, 134, 98 |

The effect on the rebuild's duration was not measured. Disks that are as fast as memory, as in the `small` profile, still get 8 MiB reads.

## Repair as built

| Event | What happens |
|---|---|
| A device fails, or comes back empty or with old contents | Its server reports the chunks that it no longer has, and they are rebuilt at once. A chunk that is still cached on flash is drained again instead |
| Scrub or a read finds a wrong checksum | That chunk is rebuilt at once |
| A read finds a cell that contradicts the file's record | The chunk's server confirms it, and the chunk is rebuilt at once |
| More than m chunks of a segment are damaged, but on working devices | The segment counts as lost. It gets five attempts, which succeed if k chunks are intact at every offset |
| A server is silent | Its chunks are rebuilt after a grace period |
| A server is down and in [maintenance](../docs/operations.md#maintenance), or being evacuated | In maintenance, segments that miss nothing else wait. In an evacuation there is no grace period |
| A server restarts | It is *reconciling* until it has compared its chunks with every shard. Its chunks are readable meanwhile, but do not count towards a margin |
| Hardware returns | Chunks that were not yet rebuilt count again; the others are deleted from it |

The grace period is `repair_grace` (default 15 minutes) for a segment that misses nothing else, and falls linearly to
zero at margin 1. At 10+4 it is 15 minutes at margin 3 and 7.5 minutes at margin 2.

The manager logs every start, so the order can be checked from its log:

```
repair start: chunk_id=0002000000000001/0/0 margin=1 lowest_waiting_margin=2 destination_server_id=8
```

**Reconciler** (every server, one task per shard). It reports created and drained chunks within 250 ms and damaged ones
within 10 ms, seals chunks that missed their seal, and deletes or quarantines the chunks that are not referenced.
It compares all chunks with the segment table, in both directions, after a start, after a device change and
periodically: about every minute, or every 3 ms per chunk if that is longer. At most 32 shards are compared at a time. Reports carry a serial number, so a delayed
report cannot overwrite a newer one.

**Scheduler** (the manager). It keeps one queue for each margin and starts nothing while a repairable segment of a lower
margin waits or is being repaired (I11). A segment gets one chunk back and rejoins the queue.

- The sources are the k least-loaded disks, and the destination is a lightly loaded disk of a server that holds no
  other chunk of the segment (I4), within the [limits of its host and rack](../docs/sizing.md#hosts-and-racks).
- At most 8 repairs use one disk and 20 one destination server. A repair does not count those of higher margins.
- Running repairs are suspended, before their next read or write, while a segment of a lower margin waits or is being
  repaired. One repair suspends others for a minute at most, and not after its third failure in a row.
- A repair whose segment loses another chunk continues at the higher priority, and one whose segment regains
  protection at the lower.
- A failed repair is retried after 0.25 to 8 s, with another destination and the failed sources last.

Its state is soft: a new manager rebuilds it from the shards, and adopts the running repairs that they record. Each attempt gets a new chunk generation from the shard,
and only the latest can commit, so overlapping managers only waste work.

**Worker** (the destination). It reads 8 MiB from each of k sources (three slices of 256 KiB at a time while all of them answer from flash), verifies the checksums (I3), decodes, and writes to
disk while it reads the next slice. It replaces a source that fails, and adds one for a source that takes four times as
long as the others. A slice with wrong checksums in too many sources is halved until its parts are decodable.
Each rebuilt cell is checked against its file's record. A wrong one is decoded again from cells that match the record,
and the sources that contradict it are marked as damaged. Decoding and checksums run on the I/O loops. While a server takes ingest and one of its loops is over 15%
busy, its repairs from flash at margin 3 or above share one slice every 10 ms.
