# Where the time goes

## One machine

A 32-core Zen 3 virtual machine that ran nothing else, with 16 servers at 10+4 on tmpfs and the clients beside them. The
loads are those of `tools/benchmark.py` (`ingest`, `sustained`, `s3`, `one-file`), with 20 GB instead of 26: files of 2 MiB from 56
writers in 14 datasets, and for `put` one file of 6 GB. Each figure is the median of three runs under `perf record -g -F 199`.

| | Ingest | Sustained | S3 PUT | `put` |
|---|---|---|---|---|
| Time, s | 2.83 | 4.70 | 4.40 | 1.15 |
| Its range | 2.83 to 3.05 | 4.66 to 4.75 | 4.33 to 5.74 | 1.09 to 1.18 |
| Limit, s | 1.34 | 2.24 | 2.15 | 0.56 |
| Time over limit | 2.1 | 2.1 | 2.0 | 2.1 |
| Half of the datasets, 90% and the last had finished after, s | 2.832, 2.834, 2.834 | 4.696, 4.700, 4.700 | 4.394, 4.396, 4.396 | |
| A typical file; the 99th percentile, ms | 15; 35 | 26; 61 | 24; 54 | |
| CPU s/GB | 3.18 | 5.22 | 5.15 | 3.81 |
| **Share of the 32 cores' time** | | | | |
| Computing on bytes: generating, encoding, checksums, repacking | 10% | 12% | 10% | 10% |
| Computing for requests: RPC, HTTP, metadata, etcd, wake-ups | 22% | 21% | 24% | 14% |
| Sending and receiving | 21% | 13% | 28% | 14% |
| Devices, and the source of `put`: tmpfs copies and page allocation | 15% | 21% | 11% | 25% |
| Waiting: idle | 31% | 30% | 26% | 37% |
| Waiting: the host ran something else | 1% | 4% | 1% | 1% |
| **The servers' main loops** | | | | |
| Running: the least busy, the mean, the busiest | 62%, 71%, 81% | 49%, 59%, 67% | 45%, 57%, 67% | 33%, 49%, 59% |
| Waiting for a core, mean | 5% | 17% | 15% | 5% |

**The limit** is the measured CPU time of the work on bytes (computing on them, sending, devices), divided among all 32 cores, as if
requests cost nothing and nothing waited. [Counting memory traffic](write-path-tuning.md#roofline) gives nearly the same: 1.27 s for
ingest and 2.04 s sustained. Both are optimistic, because these virtual cores compute like 20 when all are busy. A bare pipeline without
RPC or metadata needs 2.2 s for the ingest on such a machine.

**The shares** come from `/proc/stat`, with the busy time divided by the samples' stacks, and the loops' from `/proc/PID/schedstat`. They
include the load generator's start and exit, which are 3% to 6% of the time. A device on tmpfs never waits, so its share is CPU time.

**There is no long tail.** The writers share one budget of bytes, so the last dataset ends within a few milliseconds of the others.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A file waits in the queues of 14 main loops, and then in those of its shard's replicas | It takes 15 ms and uses 6.7 ms of CPU time, most of that in parallel. The loops are 71% busy while 31% of the cores' time is idle. [More writers](write-path-tuning.md#roofline) fill the cores, but lengthen every close |
| The cost of a call | RPC and coroutines in user space take 21% of ingest's CPU time, about 100 µs for each append at both ends together. No function of theirs has 2%, so only a separate protocol for appends would remove much. It is not built |
| TCP | Sending takes 17% although it copies nothing, and receiving 14%. S3 has one hop more, and 38% in all |
| Uneven load | The busiest loop runs 1.14 times as long as the mean. That is 16/14, the load of a server that is in every open segment. With 14 open segments, perfect placement would leave it in 13, and gain 7% |
| New tmpfs pages | 12% of ingest's CPU time, 14% of sustained ingest's, and 17% of `put`'s. Real devices do not have this cost, so it was left alone |
| Drain's repacking | 6% of sustained ingest. Removing it needs another disk format |

## Changes

Three alternating runs each. The last column is the median's gain.

| Change | Before | After | Gain by itself | Kept |
|---|---|---|---|---|
| `put` from tmpfs, GB/s: 0.6.0, and both changes below | 2.16, 2.80, 2.42 | 5.33, 4.31, 5.66 | 2.2x | |
| The second read uses four threads, and every read is checksummed in cached pieces | The same runs of 0.6.0 | 3.82, 3.54, 3.96, on another machine of this kind | About 1.5x | Yes: other users' files still need it |
| [No second read without a writer](bug-put-mixes-mapped-source.md) | 3.82, 3.54, 3.96 | 5.01, 4.68, 5.14 | 1.3x | Yes |
| A fused GFNI encoder, since removed as a second implementation of ISA-L's work: encoding's share of ingest's CPU time, on 12 cores of a busy Xeon | 9.0%, 9.0%, 8.9% | 4.9%, 4.8%, 4.9% | 4% of the CPU time. Zen 3 lacks GFNI and gains nothing | No |
| `put` reads eight blocks ahead instead of four, GB/s | 5.01, 4.68, 5.14 | 5.21, 4.77, 5.38 | 4%, for twice the memory | No |
| With that, appends of up to 1 MiB | 5.21, 4.77, 5.38 | 4.99, 4.81, 5.03 | None | No |
| With that, drain yields to a loop that is 5% busy | 5.21, 4.77, 5.38 | 5.57, 5.90, 5.46 | 7%, by postponing work | No, [as before](bulk-path-cpu.md#the-two-regressions-were-not-in-the-code) |
| Non-temporal stores of parity: ingest's CPU s/GB on the Xeon, two runs | 2.69, 2.66 | 2.68, 2.68 | None | No |
| A gateway reads each cell in the task that checksums it: S3 PUT, GB/s | 3.49, 4.55, 4.62 | 3.71, 4.62, 4.72 | 2%, within the noise | No |

On Zen 3 the rates of 2 MiB files are therefore those of 0.6.0. Ingest ran at 6.91, 6.83 and 7.15 GB/s against 6.10, 7.03 and 5.99, but
the host took 14% of the time in the two slow runs, and the CPU time is the same: 2.99 against 3.02 s/GB. `put` is now within a fifth of
the library, which wrote the same file from memory at 6.6 GB/s.

## Wrong guesses

- The gateway's CRC-32C looked like a read of bytes that had left the cache. Reading them just before it left the checksums' share at 4.5%.
- Uneven placement was suspected to bound the rate. It accounts for 7% at most.
- A switch for the fused encoder seemed to cost 1% to 8% on Zen 3, where both settings run the same code. Smaller differences mean nothing here.
