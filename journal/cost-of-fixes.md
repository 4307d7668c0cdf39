# Cost of the fixes

[The figures before version 0.7.0](figures-before-0.7.0.md#cost-of-the-fixes) have the commands, medians and ranges.

## Version 0.6.0

Commits `eddf6233` (0.2.0) and `475a37e1` (0.6.0, before its last fixes), with the method and machine type of [version 0.5.0](#version-050).
Only `ingest` and `stream` were measured, each on its own virtual machine.

| Workload and metric | 0.2.0, runs 1 to 3 | 0.6.0, runs 1 to 3 |
|---|---|---|
| `ingest gb_per_s` | 7.3911, 7.518, 7.7432 | 7.5397, 7.6696, 7.594 |
| `ingest files_per_s` | 3524.3, 3584.9, 3692.2 | 3595.2, 3657.2, 3621.1 |
| `ingest p99_ms` | 28.846, 27.652, 27.87 | 33.997, 30.224, 31.004 |
| `ingest cpu_s_per_gb` | 3.1156, 3.0975, 3.0364 | 3.0295, 2.9818, 3.105 |
| `ingest read_gb_per_s` | 5.4008, 9.2673, 9.2682 | 10.119, 8.534, 9.0796 |
| `ingest degraded_read_gb_per_s` | 8.743, 9.5382, 9.2928 | 9.5047, 9.2898, 9.4539 |
| `stream write_gb_per_s` | 1.5517, 1.353, 1.5268 | 1.1239, 1.1368, 1.1534 |
| `stream write_cpu_s_per_gb` | 1.1802, 1.1902, 1.0352 | 1.0052, 1.1752, 0.97518 |
| `stream read_gb_per_s` | 1.3331, 1.261, 1.458 | 1.0932, 1.1274, 1.0633 |
| `stream read_cpu_s_per_gb` | 0.71513, 0.74514, 0.72013 | 0.66512, 0.73513, 0.68012 |

As with 0.5.0, the ranges of `ingest` overlap except for the p99 latency, whose median rose from 27.9 to 31.0 ms.
The mount has the medians of 0.5.0. It wrote 26% and read 18% slower than 0.2.0, which was itself slower than in the measurement below.

## Version 0.5.0

Commits `eddf6233` (0.2.0) and `52e88692` (0.5.0, before its last fixes) alternated for three rounds without a warm-up, on a virtual machine (AMD EPYC, 32 cores) that ran nothing else.
Each was built with `make build c-library`. `benchmark.py` and `measure_mount.py` ran with `--runs 1`. No run was discarded, and nothing was tuned or profiled.

| Workload and metric | 0.2.0, runs 1 to 3 | 0.5.0, runs 1 to 3 |
|---|---|---|
| `ingest gb_per_s` | 7.6262, 7.5919, 7.8422 | 7.3762, 7.7927, 7.3842 |
| `ingest files_per_s` | 3636.5, 3620.1, 3739.5 | 3517.3, 3715.9, 3521.1 |
| `ingest p99_ms` | 27.765, 27.807, 28.712 | 31.268, 30.316, 35.155 |
| `ingest cpu_s_per_gb` | 2.9764, 3.0289, 2.9994 | 3.081, 2.9887, 3.1056 |
| `ingest read_gb_per_s` | 5.5043, 8.3955, 8.5012 | 8.1462, 8.2715, 8.7346 |
| `ingest degraded_read_gb_per_s` | 8.5946, 8.459, 8.8402 | 8.1344, 8.6682, 9.0633 |
| `sustained gb_per_s` | 4.741, 4.9566, 4.5474 | 4.5215, 4.8803, 4.7832 |
| `sustained files_per_s` | 2260.7, 2363.5, 2168.4 | 2156, 2327.1, 2280.8 |
| `sustained p99_ms` | 44.943, 44.827, 48.845 | 48.676, 46.641, 49.268 |
| `sustained cpu_s_per_gb` | 5.3697, 5.0816, 5.2793 | 5.4051, 5.2506, 5.2165 |
| `sustained read_gb_per_s` | 8.4811, 8.6155, 7.9379 | 8.5288, 8.3972, 7.8965 |
| `one-file write_gb_per_s` | 7.3423, 7.4215, 6.9862 | 7.2456, 7.0938, 7.2396 |
| `one-file read_gb_per_s` | 6.2303, 6.4635, 6.2781 | 6.3103, 6.4836, 6.1958 |
| `one-file put_gb_per_s` | 5.0251, 6.4031, 5.825 | 2.9268, 2.9896, 2.9194 |
| `one-file get_gb_per_s` | 5.8202, 5.7578, 5.4647 | 8.025, 8.0071, 7.381 |
| `stream write_gb_per_s` | 1.8437, 1.8685, 1.7732 | 1.1368, 1.1928, 1.0871 |
| `stream write_cpu_s_per_gb` | 1.2052, 1.1902, 1.0352 | 1.2002, 1.1452, 1.0502 |
| `stream read_gb_per_s` | 1.4138, 1.4163, 1.4695 | 1.0879, 1.1568, 1.0628 |
| `stream read_cpu_s_per_gb` | 0.74014, 0.73013, 0.72513 | 0.76514, 0.71513, 0.68012 |
| `closes files_per_s` | 58229, 59063, 55916 | 51293, 57319, 47682 |
| `closes gb_per_s` | 0.11925, 0.12096, 0.11452 | 0.10505, 0.11739, 0.097653 |
| `closes p99_ms` | 90.074, 61.646, 102.87 | 83.822, 73.837, 76.412 |
| `closes primary_busiest_thread_us_per_file` | 15.2, 15.133, 15.867 | 17.867, 16.4, 20.133 |
| `closes primary_us_per_file` | 146.73, 141.13, 153.93 | 151.4, 147.2, 160.07 |
| `closes read_files_per_s` | 18305, 18018, 18616 | 16940, 20077, 19082 |
| `closes read_primary_busiest_thread_us_per_file` | 54.4, 55.2, 54.067 | 59.467, 48, 52 |
| `closes read_primary_us_per_file` | 262.07, 262.2, 273.13 | 280.07, 249.2, 254.4 |

These metrics were worse in every run of 0.5.0 than in any run of 0.2.0:

- `put` fell by 50%. The probable cause is that its source is on tmpfs, and so is [read twice](bug-put-mixes-mapped-source.md). A source on a disk was not measured.
- The mount wrote 38% and read 23% slower, at about the same CPU time per GB.
- The p99 latency of `ingest` rose from 27.8 to 31.3 ms.
- The CPU time of the busiest thread rose from 15.2 to 17.9 µs per close.

Only `get` was better in every run, by 39% in the median.

## Version 0.4.0

An earlier measurement with its own runs of 0.2.0: medians and ranges of three runs, in GB/s unless a row names a unit.

| Work | Command | 0.2.0 | 0.4.0 | Change |
|---|---|---|---|---|
| 2 MiB files, while flash has room | `benchmark.py --scale 0.77 ingest` | 7.75 (7.69 to 7.87) | 7.59 (7.21 to 7.84) | -2% |
| Sustained | `benchmark.py --scale 0.77 sustained` | 5.00 (4.90 to 5.01) | 4.78 (4.67 to 4.82) | -5% |
| One file through the library | `benchmark.py one-file` | 7.35 (7.14 to 7.51) | 7.01 (6.91 to 7.13) | -5% |
| One file through the mount | `measure_mount.py stream` | 1.71 (1.54 to 1.75) | 1.18 (1.18 to 1.18) | -31% |
| Reading it | | 1.49 (1.35 to 1.51) | 1.16 (1.10 to 1.20) | -22% |
| Closes in one dataset, 1,000/s | `measure_one_dataset.py closes --files 150000` | 57.6 (57.2 to 63.0) | 51.4 (50.9 to 55.3) | -11% |
