# Cost of the fixes since 0.6.0

Two virtual machines (AMD EPYC, 32 cores, 128 GiB) ran nothing else. On each, two commits alternated for three rounds without a warm-up, and no run was discarded. The virtual cores waited for the host's for less than 8 s in a run.

## Against 0.6.0

Commits `efad41ff` and `0542a4a6`, the latter with a temporary switch for [the budget of lookups](read-scheduling.md#the-cost-for-small-files). The loads are `measure_one_dataset.py closes --files 150000`, `benchmark.py one-file` with two more calls of `get` once `undrained_bytes` was 0, `benchmark.py --scale 0.77 ingest`, and `tar x` of 3,000 files of 1 to 16 KiB, which the same mount then compared. Rates are in GB/s unless a row names a unit. A ratio of medians is bold if the ranges are disjoint.

| Work | 0.6.0 | With the fixes | Ratio |
|---|---|---|---|
| Ingest | 7.01, 7.17, 7.34 | 7.66, 7.76, 7.57 | **1.07** |
| Its p99, ms | 31.2, 30.7, 36.9 | 30.3, 33.0, 30.0 | 0.97 |
| Its CPU s/GB | 3.37, 3.17, 3.085 | 3.05, 2.99, 3.081 | **0.96** |
| Reading it | 8.49, 8.74, 8.69 | 8.86, 8.88, 8.53 | 1.02 |
| With a server down | 4.52, 8.49, 9.36 | 9.13, 9.26, 8.22 | 1.07 |
| One file through the library | 7.05, 7.34, 7.32 | 7.31, 7.08, 7.11 | 0.97 |
| Reading it | 6.60, 6.17, 6.56 | 6.89, 6.26, 6.47 | 0.99 |
| `put` | 2.92, 2.96, 2.89 | 6.25, 5.86, 5.87 | **2.01** |
| `get` directly after it | 8.54, 7.91, 9.00 | 5.73, 5.18, 5.54 | **0.65** |
| `get` after the drain | 6.10, 7.63, 8.79 | 8.47, 8.27, 8.39 | 1.10 |
| Once more | 6.79, 7.61, 8.69 | 8.45, 7.91, 8.38 | 1.10 |
| Closes in one dataset, 1,000/s | 51.9, 52.5, 49.8 | 46.7, 55.5, 50.0 | 0.96 |
| Their p99, ms | 115, 84, 92 | 82, 75, 71 | **0.81** |
| Reading them, 1,000/s | 16.4, 16.0, 17.0 | 10.2, 10.6, 11.4 | **0.65** |
| The leader's µs for each read | 61, 63, 58 | 98, 94, 88 | **1.56** |
| All servers' µs for each read | 274, 292, 273 | 526, 495, 475 | **1.81** |
| `tar x`, files/s | 342, 349, 327 | 255, 278, 262 | **0.76** |

- **Small-file reads** paid for the short rounds of the read scheduler. They [no longer do](read-scheduling.md#the-cost-for-small-files), unless their leader is also closing files.
- **`get` itself is not slower.** It is slow only while the file still drains, and `put` now returns in half the time. The two together take 2.1 s instead of 2.8.
- **`tar x` is 24% slower**, which is 0.9 ms for each file. [The exact close](last-close-detection.md) adds commits to each small file, and [an attempt to win part of that back was withdrawn](small-files-in-the-mount.md#writing).

## The scripts that showed the stalls

Independent tests had written these against 0.6.0. They ran with `e0d6a3bc` and the new budget of lookups. Up to four ran at once, each on 8 cores of its own, and the load generators of the deletion scripts shared 8 more. All met their limits, and no write failed.

| Load | Result |
|---|---|
| A WAN cut ends with 300,000 files and 256 deletions in the backlog; three runs | All 128 shards stayed available. Longest close 0.30, 1.41 and 1.50 s; cleared in 37, 36 and 46 s |
| 256 deletions among 40,000 datasets; three runs | Longest close 0.09, 0.10 and 0.08 s |
| A backlog of 600,000 files with 1,500 deletions | It drained. At that moment the status still called the three ancestor datasets held back by the cut |
| `rm -r` of 400,000 files | It took 82 s, and its last 41,593 events replicated 6.2 s later |
| A follower of a shard with 2 million files crashes; is in maintenance; loses its state | Longest stall 1.11; 0.04; 0.03 s |
| 200 listings; 400 replays | Longest stall 0.13; 0.12 s. A control site on the same cores had 0.05; 0.15 s |
| A leader receives no packets | Longest stall 0.87 s, against 0.51 s for a paused one |
| Idle readers hold all connections | `put` took 0.04 s, as in the control |

Creating the 40,000 datasets with 512 writers took 63 to 68 s, and single files took up to 11, 21 and 14 s. That was not traced or compared with 0.6.0. No script ran at a larger size.

## The last comparison before the speed work

Commits `efad41ff` and `ced8cb26` alternated for three rounds on another idle machine. [Later figures](figures-after-the-speed-work.md) include the speed work.

| Work | 0.6.0 | `ced8cb26` | Ratio |
|---|---|---|---|
| Ingest, GB/s | 7.84, 7.93, 7.55 | 7.54, 7.26, 7.69 | 0.96 |
| `put`, GB/s | 2.92 | 5.95 | 2.04 |
| `get` directly after it, GB/s | 8.15 | 5.46 | 0.67 |
| Closes in one dataset, 1,000/s | 56.2, 59.1, 52.5 | 51.4, 45.0, 51.0 | **0.91** |
| `tar x`, s | 15.9, 19.7, 14.9 | 19.9, 18.2, 19.6 | 1.23 |

[A later run](small-files-in-the-mount.md#closes-into-one-dataset) did not reproduce the difference in closes.
