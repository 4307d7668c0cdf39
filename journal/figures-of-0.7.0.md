# Figures of version 0.7.0

Every run behind [the published figures](../docs/performance.md), which have the commands and the hardware. [Later runs](cost-of-the-fixes.md) replace some of them, and trace the slower reads.

## Library, commands and S3

Commits `efad41ff` (0.6.0) and `78838038` (0.7.0, before the mount's exact close and the sites' history checks) alternated for three rounds without a warm-up. No run was discarded. Each used its own tools, except for `measure_readers.py` and its C library, which only 0.7.0 has.

The virtual cores waited for the host's for 67, 29 and 49 s in the runs of 0.6.0, and for 56, 8 and **452** s in those of 0.7.0. So the third run of 0.7.0 is disturbed, and its median is mostly the worse of the other two.

Ratios are of medians. Those to [the first baseline](baseline.md), `6c9c41a`, use [its earlier runs](write-path-tuning.md#total) of 26 GB on another machine of this kind, so they are less exact. Rates are in GB/s unless a row names a unit.

| Work | 0.6.0 | 0.7.0 | Ratio to 0.6.0 | Baseline; ratio |
|---|---|---|---|---|
| Ingest | 7.17, 6.17, 6.48 | 6.54, 7.11, 4.55 | 1.01 | 3.10; 2.1 |
| Its p99, ms | 36.1, 35.5, 35.7 | 35.2, 35.6, 53.5 | 1.00 | 123; 0.29 |
| Its CPU s/GB | 3.17, 3.38, 3.56 | 3.42, 3.27, 3.81 | 1.01 | |
| Reading it | 9.28, 7.92, 7.20 | 7.89, 8.50, 4.39 | 1.00 | 7.70, at `caf7beb`; 1.03 |
| With a server down | 3.90, 8.55, 7.38 | 7.66, 9.30, 4.82 | 1.04 | |
| Sustained | 4.15, 4.40, 4.45 | 4.23, 4.69, 2.43 | 0.96 | 2.50; 1.7 |
| Its p99, ms | 53.7, 52.8, 52.7 | 53.6, 48.3, 96.4 | 1.01 | 83; 0.65 |
| Its CPU s/GB | 5.73, 5.54, 5.67 | 5.68, 5.36, 6.75 | 1.00 | |
| Reading it | 7.64, 7.51, 7.44 | 7.29, 7.86, 4.59 | 0.97 | |
| S3 PUT | 4.42, 4.20, 4.52 | 3.68, 4.79, 2.34 | 0.83 | |
| Its p99, ms | 51.6, 55.3, 51.0 | 61.2, 48.3, 99.8 | 1.19 | |
| Its CPU s/GB | 5.60, 5.86, 5.68 | 6.07, 5.32, 6.88 | 1.07 | |
| One file through the library | 6.54, 6.93, 6.39 | 6.34, 7.02, 5.68 | 0.97 | |
| Reading it | 4.48, 5.87, 5.72 | 6.02, 6.58, 5.48 | 1.05 | |
| `put` | 2.65, 2.66, 2.71 | 5.21, 5.68, 3.60 | **1.96** | |
| `get` | 7.73, 7.48, 7.04 | 5.60, 5.31, 4.88 | **0.71** | |
| Closes in one dataset, 1,000/s | 52.1, 50.0, 48.8 | 45.0, 50.1, 36.8 | 0.90 | |
| Their p99, ms | 87, 78, 86 | 104, 80, 126 | 1.20 | |
| Reading them, 1,000/s | 15.6, 17.1, 14.3 | 9.6, 10.0, 8.5 | **0.62** | |
| No readers: stall, ms | 7.5, 8.0, 10.0 | 10.0, 5.7, 7.9 | 0.98 | |
| Close p50, ms | 2.4, 2.5, 3.0 | 2.2, 2.3, 3.4 | 0.89 | |
| Close p99, ms | 5.3, 4.5, 5.9 | 4.4, 3.9, 6.2 | 0.83 | |
| 300 listings: stall, ms | 4,860, 1,983, 3,703 | 62, 63, 49 | **0.017** | |
| Close p50, ms | 2,528, 978, 3,650 | 3.1, 2.9, 3.3 | **0.0012** | |
| Close p99, ms | 5,440, 2,787, 5,612 | 57, 55, 41 | **0.010** | |
| Shards with a new leader | 3, 3, 4 | 0, 0, 0 | | |
| 1,000 replays: stall, ms | 6,756, 7,289, 6,120 | 58, 65, 51 | **0.009** | |
| Close p50, ms | 3,201, 3,701, 3,075 | 2.9, 3.5, 3.8 | **0.0011** | |
| Close p99, ms | 7,044, 7,522, 6,919 | 21, 34, 31 | **0.004** | |
| Shards with a new leader | 2, 6, 4 | 0, 0, 0 | | |

No write or reader failed. A ratio is bold if the two ranges are disjoint; the others decide nothing.

MinIO ran after each run of 0.6.0, with 20 GB of 2 MiB files from another load generator. It wrote at 3.55, 3.69 and 3.05 GB/s, with a p99 of 140, 136 and 161 ms and 6.49, 6.40 and 7.31 CPU s/GB in its server. It read at 6.84, 8.82 and 7.51 GB/s.

- **Reads of small files in one dataset are 38% slower.** The probable cause is [their turns](read-scheduling.md) on a leader without a metadata loop, although the comparison there, on a busy machine, showed 2%.
- **`get` is 29% slower.** It directly follows `put`, which now ends in half the time, so more of that file's drain may overlap it. That was not checked. The library's read is not slower.
- **The load of 10,000 live followers gave no figure.** The tool passed a sequence number above 1 to `paldera_follow_dataset()`, which the library refuses since followers resume from event ids. So the load of opens after it did not run either. One later run of that load at `e15ba648` had no failure or change of leader, a stall of 8.7 ms, and a close p50 and p99 of 2.8 and 6.2 ms.

## Mount

Commits `efad41ff` and `e15ba648`, which has the exact close, alternated in the same way on another machine of this kind. The virtual cores waited for the host's for less than 6 s in each run. MooseFS ran after each run of 0.6.0, and tmpfs before each run of either version. The first baseline has no figure for these loads in the journal.

| Work | 0.6.0 | 0.7.0 | Ratio to 0.6.0 | MooseFS | tmpfs beside 0.6.0; beside 0.7.0 |
|---|---|---|---|---|---|
| Writing one file, GB/s | 1.30, 1.26, 1.16 | 1.29, 1.24, 1.30 | 1.02 | 0.59, 0.63, 0.59 | 2.46, 2.31, 2.15; 2.43, 2.14, 2.33 |
| Reading it, GB/s | 2.99, 2.75, 2.53 | 2.61, 2.98, 2.94 | 1.07 | 0.73, 0.76, 0.75 | 6.47, 6.18, 5.27; 6.41, 5.58, 6.48 |
| `tar x`, files/s | 357, 335, 302 | 281, 278, 275 | **0.83** | 286, 326, 348 | 41,900, 47,600, 39,300; 32,300, 38,900, 46,100 |
| `tar c`, files/s | 670, 641, 587 | 658, 660, 654 | 1.03 | 1,155, 1,053, 1,157 | 65,000, 58,700, 59,800; 64,700, 62,800, 66,100 |

**`tar x` is 17% slower.** The probable cause is that a small file takes three commits instead of one with [the exact close](last-close-detection.md).

## A later run, with the finished code

Three alternating runs on another idle machine of the same kind, after the tool's fix. They supply the manual's rows for live followers and opens. MinIO did not run, so the manual keeps the earlier rates of ingest. No write or reader failed.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Ingest, GB/s | 7.72, 7.63, 7.66 | 7.58, 7.59, 7.63 |
| Its CPU s/GB | 3.03, 2.98, 3.00 | 3.08, 3.11, 3.07 |
| Close p99 without readers, ms | 4.9, 4.0, 4.2 | 3.7, 4.3, 4.0 |
| With 10,000 live followers: close p99, ms | 2,613, 2,582, 2,798 | 5.2, 6.2, 5.2 |
| Longest stall, ms | 2,310, 1,479, 2,222 | 14, 17, 18 |
| Changed leaders | 7, 6, 5 | 0, 0, 0 |
| With 4,800 opens: close p99, ms | 37, 69, 57 | 6.9, 6.6, 5.7 |
| Longest stall, ms | 30, 79, 54 | 9, 11, 10 |

The followers' own delay was not measured.
