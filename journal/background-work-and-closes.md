# Readers, rebuilds and deletions beside closes

## Problem

Bulk readers, a rebuild and mass deletions each raised the p99 of closes many times over. The targets were 3x, 1.3x and 3x. Earlier measurements shared all cores between servers and clients, so they could not tell a queue in the product from contention for a core.

## Method

`tools/measure_interference.py` gives the servers, the detector and the load separate cores of an idle 32-core AMD EPYC virtual machine, with devices on tmpfs. The detector writes 400 files of 640 KiB a second, 30% of them to one dataset, first alone and then beside the load. Every file is read back. The tool also reports how many server threads run, and how many wait for a core.

| Layout | Servers | Their cores |
|---|---|---|
| A | 16 at 10+4, with one loop each | 16 |
| B | 5 at 2+3, with a main loop, a metadata loop and 3 I/O loops each | 20 |
| C | As A | 6 |

Commit `26df68f9` has the variants as environment variables, their script, and a trace of the CPU time of each loop iteration. "Before" is `ced8cb26`. The tables of variants have one run for each row, and latencies in ms.

## Bulk readers

256 readers of 2 MiB files in a closed loop:

| Layout | Variant | p99 alone | p50; p99 | Readers, GB/s | Threads running; waiting |
|---|---|---|---|---|---|
| A | Before | 4.4 | 84; 236 | 8.1 | 12.1; 0.5 |
| | Window of 512 KiB | 3.7 | 10.9; 23 | 9.0 | 12.2; 0.7 |
| | Of 256 KiB | 4.4 | 9.0; 22 | 9.1 | 12.2; 0.7 |
| | Of 512 KiB, released 0.7 ms late | 4.0 | 8.8; 22 | 7.9 | 11.9; 1.0 |
| B | Before | 6.5 | 64; 540 | 8.7 | 14.5; 2.6 |
| | Window | 6.4 | 19; 102 | 9.1 | 13.9; 2.2 |
| | Released 0.7 ms late | 5.1 | 12; 41 | 8.0 | 13.8; 3.0 |
| C | Before | 3.5 | 142; 270 | 5.1 | 5.4; 8.8 |
| | Window | 4.3 | 35; 79 | 5.1 | 5.6; 9.3 |
| | Released 2.5 ms late | 4.0 | 8.4; 22 | 2.9 | 4.9; 5.8 |

**The cause was a queue, not the cores.** In layout A hardly any thread waited for a core, and the p99 still rose 54-fold. A loop reads, verifies and sends every request that has arrived before it polls again, so an append waits behind all outstanding reads. A close needs several iterations, on the slowest of 14 servers and then of 5.

A control with 16 busy processes on the servers' cores and no reader had a p99 of 93 ms, against 18 alone in that noisy run. So full cores cause a comparable delay by themselves, which explains layout C with the window.

The window costs the readers nothing. It did not reach the target, and halving it gained little, so the rest follows the loops' utilization. `ReadThrottle` therefore has both parts:

- Within 1 s of an append, clients' reads from 16 KiB on have a window of 512 KiB for each loop and flash device, and one for the read-ahead cache. Bytes return to it only after a poll.
- While the busiest loop is over 40% busy, they return later: 0.4 ms more every 50 ms, up to 2 ms, and otherwise 0.1 ms less. A window thus keeps up to 260 MB/s.

| Not built | Why |
|---|---|
| One window for all devices of a loop | A device that hangs would stop the reads of the others |
| A window for reads from disks | It would be held during the seek. The disks' scheduler already bounds them |
| Throttling replication, repair or the log's reads | The first two have their own limits, and a takeover waits for the third |
| Separate loops for reads | A client reads and writes over one connection |

## Deletions and purges

`rm -r` of 100,000 files in four datasets at once, in layout A. The row with 1,000 a second deleted 25,000.

| Variant | p99 alone | p50; p99 | Deletions/s |
|---|---|---|---|
| Before | 4.7 | 30; 77 | 23,200 |
| Commands of 16 | 5.7 | 13; 32 | 17,600 |
| And at most 4,000 a second in a shard | 5.0 | 5.9; 20 | 11,800 |
| At most 1,000 | 6.0 | 2.2; 8.6 | 3,800 |
| Before, with a metadata loop and one I/O loop | 4.8 | 6.1; 50 | 24,500 |
| `admin purge`, before | 5.9 | 37; 112 | 40,800 |

The first guess was the client's 2,048 deletions in flight, but `rm -r` keeps only 64. The time is in applying them: all five replicas do, and each writes its buffered changes with their digests in one piece after 2,048 keys. A fifth of the servers' CPU time is RocksDB's flushes and compactions. Short commands alone therefore miss the target, and the rate has to fall too. `DeletionPacer` takes 2,000 a second, between the last two variants.

- It applies within 1 s of a close in the shard, or of an append on the leader's server. Either signal alone misses a case: the closes that suffer may be in a shard that a follower leads, and the shard's own cells may all be on other servers. A simulator test found the second.
- Requests alternate, so one deletion does not wait for another client's thousands.
- A request is paced only for the first quarter of its time, and then submits the rest at once. A limit on commands in flight was not built: one that the log's size limit holds back would block all others.
- A client sends its deletions in requests of their own, so its closes overtake them. A mixed request of an older client is not paced.
- Purges at the end of retention are divided in the same way. `admin purge` is one mutation, whose steps of 256 files are fixed by the state machine, so it only pauses between them. In the trace, half of the time in its iterations above 1 ms was in those above 8 ms. Shorter steps would need a new field in the log's commands, and so a new format.
- At first these steps shared the deletions' rate. An independent test, by a model that wrote none of the code, showed that another user's `unlink` then waited 128 ms for each concurrent purge. The kernel holds the directory's lock meanwhile, so a writer on that mount fell from 87 to 2.6 files/s beside four purges. They now have a rate of their own (`DeletionPacingTest.DeletionDoesNotWaitForThePausesOfAPurge`).

## Rebuild

All devices of one server fail in layout A, with 10 GB stored:

| Sources | Variant | p99 alone | p50; p99 | p99 after the first second | Rebuild, s |
|---|---|---|---|---|---|
| None, as a control: 10 MB are stored | Before | 4.6 | 2.4; 23 | | 1.0 |
| Flash | Before | 3.7 | 3.3; 11 | 7.4 | 5.2 |
| | Paced also on a loop that is under 15% busy | 3.9 | 2.4; 12 | 8.3 | 5.3 |
| | And a slice every 4 ms instead of 10 | 4.8 | 6.6; 66 | 26 | 2.8 |
| Disks | Before | 8.7 | 26; 91 | 66 | 2.1 |
| | Decoding in steps of 256 KiB | 9.7 | 22; 116 | 42 | 1.7 |

**The target is missed.** There are three causes:

1. The failover. With nothing to rebuild, the p99 of that second is 23 ms, because the open segments and logs that had a chunk on the server are replaced. In a rebuild of a few seconds those closes are over 1% of all.
2. From flash, the rate. Pacing trades the p99 directly against the rebuild's length, so it was left alone.
3. From disks, slices of 8 MiB from each of ten sources, which only the disks pace. These disks are memory, so they overstate the rate, but not the length of an iteration.

Only the third was changed: a slice is decoded in steps, with a poll between them. In one pair of traces on a busy machine, the share of the servers' time in iterations above 4 ms fell from 2.2% to 1.1%, and the longest stayed near 20 ms. Those probably receive or send whole slices. Smaller replies need a read-ahead cache for repair at the sources, with the priorities of I11, which was not built.

## Result

Three runs each of `ced8cb26` and `9a4723cf` in alternation, with 40,000 deleted files. The second commit also has unrelated changes to the shard log. The two rows that have no "before" here have one run above.

| Load | | p99 alone, ms | p99, ms | Factor | The load's rate |
|---|---|---|---|---|---|
| Readers, A | Before | 4.0, 4.3, 4.1 | 285, 219, 318 | 71, 51, 78 | 7.9, 8.3, 8.7 GB/s |
| | After | 3.9, 3.7, 3.5 | 9.8, 12.3, 11.1 | 2.5, 3.3, 3.2 | 4.5, 4.6, 4.6 |
| Readers, B | After | 5.1, 6.0, 5.0 | 23, 27, 38 | 4.4, 4.5, 7.5 | 5.8, 5.3, 5.8 |
| Deletions, A | Before | 4.3, 4.4, 4.4 | 69, 57, 55 | 16, 13, 13 | 23,800, 26,500, 25,100 files/s |
| | After | 4.1, 4.3, 4.2 | 11.4, 12.6, 10.9 | 2.8, 2.9, 2.6 | 6,200, 6,100, 6,100 |
| Purges, A | After | 4.5, 6.4, 5.9 | 12.5, 15.9, 12.3 | 2.8, 2.5, 2.1 | 6,300, 6,300, 6,300 |

Deletions meet the target, at a quarter of their rate. So do purges that end within 15 s, which is 30,000 files of a dataset; a longer one then runs unpaced, and has that much less of its timeout.

Readers miss it narrowly in layout A, and the delayed release costs them 45% at saturation, for a p99 of 11 ms instead of 23. In layout B, two threads wait for a core on average, and the floor of 260 MB/s applies to each of three times as many windows. Neither was traced as the cause.

## Not measured

Real flash, on which the window also limits the queue depth; real disks; a network that readers saturate; and a host that reads and writes over the same connection.
