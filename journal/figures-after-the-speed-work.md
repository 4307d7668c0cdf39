# Figures after the speed work

Commits `efad41ff` (0.6.0) and `d5e9b134` alternated for three rounds without a warm-up, on a Zen 3 virtual machine (32 cores, 128 GiB) that ran nothing else. [The manual](../docs/performance.md) has the commands. Memory was prefaulted before each load, for MinIO too, and the store's loads verified their files.

**The first round is disturbed.** The virtual cores waited for the host's for 1,059, 46 and 70 s in the runs of 0.6.0, and for 219, 35 and 52 s in the others. The first run of 0.6.0 was so slow that its replication of small files reached the time limit during the cleanup, and its last three loads were skipped. The manual has the median and range of all three runs.

The ratios here are of the means of rounds 2 and 3, and are bold if those rounds' ranges are disjoint. Two runs are weak evidence. Rates are in GB/s unless a row names a unit.

| Work | 0.6.0 | `d5e9b134` | Ratio |
|---|---|---|---|
| Ingest | 2.42, 7.60, 7.40 | 3.10, 6.70, 6.35 | **0.87** |
| Its p99, ms | 173, 30.8, 32.2 | 82.6, 35.5, 37.9 | **1.17** |
| Its CPU s/GB | 5.98, 2.89, 3.00 | 4.24, 3.10, 3.40 | **1.10** |
| Reading it at once | 2.30, 8.71, 8.49 | 4.40, 7.55, 7.33 | **0.87** |
| Again, with a server down | 5.09, 8.79, 8.96 | 5.30, 9.09, 8.33 | 0.98 |
| Sustained | none, 5.00, 4.48 | 4.76, 4.65, 4.30 | 0.94 |
| Its p99, ms | none, 43.9, 53.7 | 50.2, 47.1, 53.8 | 1.03 |
| Its CPU s/GB | none, 5.07, 5.32 | 4.91, 5.30, 5.62 | 1.05 |
| Reading it at once | none, 7.01, 7.53 | 6.38, 6.38, 7.30 | 0.94 |
| One file through the library | none, 7.08, 6.50 | 7.17, 6.97, 7.30 | 1.05 |
| Reading it at once | none, 5.93, 6.07 | 4.53, 4.19, 4.62 | **0.73** |
| `put` | none, 2.82, 2.21 | 5.98, 5.66, 5.52 | **2.22** |
| `get` directly after it | none, 7.38, 7.30 | 4.37, 4.01, 4.24 | **0.56** |
| Replicating a backlog of 1,400 files of 2 MiB in 14 datasets | 1.22, 1.90, 1.98 | 2.35, 2.21, 2.19 | **1.14** |
| The primary's CPU ms for each file | 9.3, 7.4, 8.0 | 8.1, 8.2, 9.1 | **1.12** |
| North's | 14.6, 11.3, 12.6 | 14.2, 14.3, 15.7 | **1.25** |
| Replicating a backlog of 300,000 files of 2 KiB in one dataset, 1,000/s | 17.4, 33.9, 31.3 | 36.8, 36.7, 37.1 | **1.13** |
| North's busiest thread, µs for each file | 40.9, 27.8, 29.2 | 25.9, 26.1, 25.8 | **0.91** |
| Ingest and replication together | none, 1.39, 1.63 | 1.76, 1.75, 1.57 | 1.10 |

MinIO ran after each ingest of 0.6.0, with up to 20 GB of 2 MiB files from another load generator, and had no error.

| MinIO | Runs | The store's ratio in rounds 2 and 3 |
|---|---|---|
| Writing | 1.18, 4.09, 3.52 | 1.64, 1.81; sustained 1.14, 1.22 |
| Its p99, ms | 419, 112, 144 | 0.32, 0.26 |
| Its server's CPU s/GB | 8.49, 5.79, 6.32 | 0.54, 0.54, with the store's clients |
| Reading | 2.68, 9.27, 8.52 | 0.81, 0.86 |

- **Ingest is 13% slower than in 0.6.0.** The cause was not traced. [Before this work](cost-of-the-fixes.md) its ratio was 0.96 to 1.07, on other machines of this kind.
- **Reads directly after a write are 13 to 44% slower.** Before this work only `get` was, by 35%. The probable cause is [the read throttle](background-work-and-closes.md), which stays on for 1 s after the last append: these reads last 1.3 to 2.7 s, and the later read with a server down is not slower. That was not checked.
- **Backlogs replicate 13 to 14% faster.** With large files North uses 25% more CPU time. That backlog clears in 1.3 s, so its rate is inexact.

## What stands in the way of 2x and 3x the best peer

MinIO is the fastest durable peer that was measured. Twice its median is 7.0 GB/s, and three times 10.5.

| Goal | What it needs | Measurement |
|---|---|---|
| 2x while flash has room | 11% more | 0.6.0 reached 1.86x and 2.10x in rounds 2 and 3, so the loss above is most of the gap |
| 2x sustained | 3.5 CPU s/GB instead of 5.3, on the 25 cores that are busy now | Drain reads, repacks and writes every byte again, into new tmpfs pages |
| 3x while flash has room | 2.1 CPU s/GB instead of 3.4, on the 22 cores that are busy now | A bare pipeline without RPC, metadata or drain reaches [9.1 GB/s](baseline.md) on this kind of machine, which is 2.6x |

[The profile](where-the-time-goes.md#what-stands-in-the-way) has the obstacles: the queues of 14 loops, the cost of a call, TCP and new tmpfs pages. An earlier study of 0.6.0, on 12 cores of a busy Zen 5 machine, tried to remove them. Its figures are CPU s/GB, and vary by 10% or more.

| Cause | Ingest | Sustained |
|---|---|---|
| Checksums, encoding and repacking | 0.23 | 0.36 |
| Socket copies, TCP, system calls and wake-ups | 0.82 | 1.02 |
| RPC, protobuf and coroutines, spread over 685 functions | 0.57 | 1.10 |
| Metadata, other copies and page faults | 0.20 | 0.30 |
| tmpfs and the load generator, which hardware does not pay | 0.44 | 1.42 |
| Total, before rounding | 2.24 | 4.19 |

| Change | Tried in | Before | After |
|---|---|---|---|
| A fused encoder; four rows in an append | A prototype without RPC or metadata | 0.92 | 0.81; 0.81 |
| `MSG_ZEROCOPY`; `SEND_ZC` | The prototype | 0.92 | 1.24; 1.44, because loopback copies anyway |
| Splice from socket to device; multishot receive | The prototype | 0.92 | 0.86; 1.02. Both fail with `O_DIRECT`, and splice verifies nothing |
| Drain without repacking | The prototype | 1.47 | 1.44 |
| All gains together: ingest; sustained | The prototype | 1.03; 1.58 | 0.91; 1.40 |
| ISA-L 2.32.1; PGO and ThinLTO; appends of up to 1 MiB | The product | 2.27 | 2.13; 2.12; 2.30 |

In the product, these and the fused encoder together raised ingest from 4.5 to 5.6 GB/s. That took 224 writers, which alone gave 5.4 and tripled the close p99. Only a separate protocol for appends would remove much more. It was not built; the estimate is 1.6 times the rate of 0.6.0 for each core.
