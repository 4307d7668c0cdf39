# Tuning the write path

## Problem

[The baseline](baseline.md) reached 36% of the bare pipeline. In a server's profile, `pwritev` took 26% of the samples, nine
tenths of it to allocate tmpfs pages, and `preadv` 13%. Drain did both again on the event loop that serves the appends. A first
round of small changes reached 5.0 GB/s, and 2.9 GB/s sustained, with 21 of 32 cores in use.

## Roofline

The benchmark machine is a Zen 3 virtual machine. `tools/roof.cpp` of commit `29ebb3c` measured it, in GB/s (one run):

| Work | 1 thread | 16 threads | 32 threads |
|---|---|---|---|
| Checksum of cached bytes | 12.8 | 160 | 257 |
| Copy within the L2 cache | 48 | 635 | 1,070 |
| Copy from DRAM into the cache | 20 | 101 | 108 |
| Copy from the cache to DRAM | 12 | 54 | 56 |
| `pwrite` to tmpfs: reused pages; new pages | 6.5; 2.3 | 47; 26 | 53; 24 |

So the 32 virtual cores compute like 20, memory moves about 110 GB/s, and a store to a cold line costs two transfers. Under
load a copy through DRAM is 10 to 20 times slower than one in the cache: what counts is whether a byte is still cached, not
how often it is copied.

A 2 MiB file is 14 cells: 14 sends, receives, writes and acknowledgements, at most 14 syncs, and a share of a log commit on five
servers. Each stored byte is now copied twice (out of the socket, into the device), and three more times by drain, within the cache.

| Limit | While flash has room | Sustained |
|---|---|---|
| Unavoidable memory traffic for each user byte (computed; there are no counters): generating 2, parity 0.8, receiving 1.4, writing 2.8; drain 4.2 | 7 bytes: 15.7 GB/s | 11.2 bytes: 9.8 GB/s |
| New tmpfs pages of 4 KiB, 1.4 bytes | 17 GB/s, with all cores | The same |
| 32 cores at our CPU time of 3.88 and 5.48 s/GB | 8.2 GB/s | 5.8 GB/s |
| The bare pipeline, which has no drain | 9.1 GB/s at 3.47 s/GB | |
| Measured | 6.1 GB/s on 24 cores | 4.5 GB/s on 25 cores |
| Target | 11.8 GB/s at 2.1 s/GB | 7.9 GB/s |

Where the CPU time goes, from `perf` over 12 GB at 6.6 GB/s, with depth-first handling and zero-copy sends and without huge pages:

| Step | CPU s/GB |
|---|---|
| Device writes, of which 0.16 is the copy and the rest is page allocation | 0.90 |
| RPC, coroutines, the shard log and RocksDB in user space: servers; clients | 0.45; 0.16 |
| Checksums: clients; servers | 0.17; 0.17 |
| Receiving cells | 0.30 |
| Sending cells, with the loopback's TCP processing | 0.26 |
| Acknowledgements and log messages, half of it wake-ups | 0.23 |
| Encoding | 0.13 |
| Generating the data | 0.09 |
| Polling, the little drain of this run, and the rest | 0.24 |
| Sum | 3.10 |

A run of 26 GB costs 3.88, probably because more of its segments fill and drain. The remaining gap is idle cores: with 56 files in flight, a
file waits for the slowest of 14 event loops that are 70% to 95% busy. With 112 writers one run reached 7.8 GB/s.

## First round

Commit `2335c58` selects the changes by environment variable. Three runs of 10 GB each, in rotation, on an
idle 32-core AMD EPYC virtual machine. Few segments fill in 10 GB, so these runs contain little drain, and understate the two
changes that concern it.

| Change | GB/s | p99 ms | CPU s/GB |
|---|---|---|---|
| None | 4.73, 5.03, 4.90 | 131, 103, 100 | 4.28, 3.98, 4.31 |
| CUBIC instead of the host's BBR | 4.91, 4.95, 5.14 | 99, 95, 77 | 3.99, 3.89, 3.88 |
| Huge pages and larger thread caches in tcmalloc | 4.87, 4.90, 4.85 | 61, 91, 94 | 4.17, 4.14, 4.02 |
| tmpfs writes from 512 KiB through io_uring | 4.93, 4.79, 4.90 | 101, 102, 89 | 4.20, 4.19, 4.28 |
| Drain yields to requests | 5.06, 5.23, 5.32 | 93, 112, 96 | 3.96, 4.01, 3.93 |
| **All four** | 5.45, 5.41, 5.24 | 61, 64, 88 | 3.89, 3.83, 4.01 |
| All four, with appends through io_uring too (rejected) | 5.36, 4.78, 4.89 | 64, 70, 67 | 4.64, 5.13, 4.85 |
| 4 GiB of flash, the first two changes | 2.51, 2.51, 2.44 | 86, 92, 112 | 6.59, 6.92, 7.01 |
| The same, and large writes through io_uring | 2.77, 2.74, 2.74 | 73, 77, 81 | 7.40, 7.72, 7.48 |

CUBIC and huge pages were expected to raise the rate. They only shorten the tail. io_uring buys 10% of sustained rate with 8%
more CPU. Yielding removes no work: it postpones drain, and on a server whose loop is over half busy, a burst reaches the
admission watermark sooner.

## Second round

Commit `f5b6a59` selects the changes by environment variable; `tools/experiments.txt` there lists the runs. Three runs of 12 GB
each (10 GB with 4 GiB of flash), in rotation, on the idle machine.

| Change | GB/s | CPU s/GB |
|---|---|---|
| None | 5.33, 5.15, 5.34 | 3.77, 4.05, 3.77 |
| Depth-first handling of large payloads | 6.29, 6.21, 6.21 | 3.44, 3.58, 3.52 |
| Zero-copy sends | 5.81, 5.76, 5.86 | 3.40, 3.33, 3.26 |
| Huge pages for tmpfs devices | 5.42, 4.90, 5.19 | 4.19, 4.48, 4.05 |
| A 256-bit checksum kernel (removed) | 5.95, 4.75, 5.24 | 3.57, 4.19, 3.72 |
| **All, with the new drain** | 7.26, 6.29, 6.90 | 3.27, 3.29, 3.42 |
| 4 GiB of flash: none | 2.90, 2.99, 2.81 | 6.91, 6.69, 6.68 |
| Drain on worker threads, one frame at a time | 3.64, 3.74, 3.83 | 6.86, 6.42, 6.46 |
| **All but huge pages** | 4.46, 4.50, 4.61 | 5.53, 5.43, 5.32 |
| All | 4.32, 4.44, 4.48 | 5.50, 5.37, 5.53 |

An earlier pair of runs at `29ebb3c` added one thing each to the first two changes, which gave 6.50 and 6.38 GB/s:

| Addition | GB/s | CPU s/GB |
|---|---|---|
| Huge pages | 6.92, 7.30 | 3.14, 3.13 |
| A network thread for each server (rejected) | 5.66, 5.68 | 4.02, 4.07 |
| 8 client threads instead of 16 (no gain in the later runs) | 6.94, 6.69 | 2.79, 2.82 |

- **Depth-first.** The loop read the payloads of all ready sockets, then verified all, then wrote all, so each left the cache twice.
  Now one payload goes through all three steps, and the next reuses its buffer. This was the largest gain, and removes no copy.
- **Zero-copy sends.** `vmsplice` and `splice` pass a client's cells by reference. `MSG_ZEROCOPY` was not tried, because the kernel
  documents that it copies on loopback. Nothing reports when the kernel is done with spliced pages, so the connection keeps them until a
  response shows that the server has read them. Responses have no such signal, and are still copied. No real network card was measured.
- **Drain.** A worker reads one frame, verifies it, repacks it and writes it. Real devices keep their transfers of 1 MiB through io_uring,
  and only the verifying and repacking move to the worker. Reading through io_uring instead gained nothing (3.70 and 3.72 against 3.67
  and 3.70 GB/s), and writing on the loop lost a quarter.
- **Huge pages** help only the stand-in, and only together with the first two changes: they move page allocation off the loop, but the
  kernel must clear them, which is more memory traffic. Drain is off the loop anyway, so it does without. See [device I/O](device-io.md#huge-pages).

### Wrong guesses

| Guess | What happened |
|---|---|
| Idle cores mean too few threads | Moving bulk connections to a second thread (`src/io/network_thread.cpp` at `69bec93`) lost 12% and cost 30% more CPU time: every byte then crosses between two caches |
| Checksums are bound by the multiplier | ISA-L 2.30 uses 128-bit multiplication on Zen 3. A 256-bit kernel (`7f8d6da`) cut a client's checksum time by a fifth, and the rate by nothing measurable |
| The development machine predicts the benchmark machine | It is a Zen 5 with another kernel. Huge pages alone gained 13% there in one pair of runs, and lost 3% on the benchmark machine |
| Flash should be preallocated, as in the bare pipeline | Not built: the default devices of a local site have 128 GiB, and the peers allocate their pages during the run too |

## Total

Runs of 26 GB that alternated between the baseline commit `6c9c41a` and `95a0a80`. The later commit has every change made since.

| Work | Baseline | Now | Gain of the median |
|---|---|---|---|
| 2 MiB files, GB/s | 2.19, 3.17, 3.10 | 7.20, 6.66, 6.60 | 2.1x |
| Their p99, ms | 225, 123, 107 | 51, 36, 51 | |
| Sustained, GB/s | 2.57, 2.27, 2.50 | 4.67, 4.67, 4.67 | 1.9x |
| Its p99, ms | 80, 89, 83 | 46, 47, 47 | |
| Client CPU s/GB | 1.38, 1.53, 1.53 | 1.04, 1.11, 1.10 | |

The table in [Earlier measurements](earlier-measurements.md) was measured at `18c645f` on another machine of the same kind, and is lower and wider (5.30 to 7.12 GB/s).
In the round with its worst figures, the virtual cores waited over three times as long for the host. `tools/peers` of commit `f5b6a59` ran the peers.

## What remains

| Gap | Bottleneck |
|---|---|
| Ingest, CPU time | Page allocation and clearing are about a quarter of the CPU time, and do not exist on real devices. The 20 or more calls for each file take another quarter |
| Sustained ingest | Drain's memory traffic. With 128 MiB devices a chunk has 2 MiB, so a segment is also opened, sealed and drained for every ten files |
| Paced p99 | It is higher at 3.7 GB/s than in a closed loop at 6.1. Not diagnosed. All 14 segments fill at about the same time, and their drain is not deferred while the loops are under half busy, which is the first thing to check |
| Beamtime mix | Its readers share the machine. Not profiled |
| Reads of 2 KiB files | 27,200 files/s against 31,300 before these changes, on different machines. Not diagnosed |
