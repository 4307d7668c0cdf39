# The speed of a small rebuild

## Problem

Rebuilding one server's 1.15 GB took 3.8 s, against tuned Ceph's 5.3 s. Under ingest the rate had halved, with a p99 of 2.8 s.
Measured again first, the stall was gone (p99 180 ms under `perf`): [smaller flash reads](repair-scheduling.md#repair-from-flash-stalled-ingest)
had removed it. The log of an idle rebuild showed the wait for the next device check, and its profile showed 43% of the
servers' samples in zeroing new pages, for slices of 8 MiB.

## Each change by itself

Commit `8746c1f` turns each one off by environment variable (`tools/read_experiments.py` there). Three runs in rotation on an
idle 32-core AMD EPYC virtual machine, with 0.57 GB lost. Times include detection and the 100 ms polling of `status`.

| Variant | Seconds |
|---|---|
| All changes | 1.05, 1.35, 1.17 |
| Without the check of path and size every 250 ms | 2.27, 2.75, 2.51 |
| Slices of 8 MiB for drained chunks that are still cached on flash | 1.28, 1.21, 1.25 |

The small slices were expected to halve the copy. They gain nothing measurable when the machine's memory is prefaulted, so
the page faults were mostly the virtual machine's. They stay because a repair holds 1/32 of the memory, and because the
stall that large flash reads cause does not depend on whether a chunk has drained.

The frequent check reads no block, so it costs a disk no seek. A real disk that fails without I/O is still found by the
check every 2 s, unless its device node disappears.

## Pacing under ingest

No scheduler limits a repair that reads flash. At margin 3 or above, a server that takes ingest now runs one slice every 10 ms.

| Ingest | Variant | GB/s | p99 ms, healthy | p99 ms, in the rebuild | Rebuild, s |
|---|---|---|---|---|---|
| 2 GB/s, idle machine | Paced | 2.00, 2.00, 1.99 | 145, 89, 82 | 135, 133, 143 | 3.8, 3.5, 3.5 |
| | Not paced | 2.00, 1.99, 2.00 | 97, 105, 101 | 132, 104, 160 | 2.0, 2.2, 2.5 |
| 3.5 GB/s for 1.5 s, shared machine | Paced | 3.19, 3.04 | | 163, 252 | 2.2, 2.3 |
| | Not paced, one run | 2.85 | | 344 | 1.9 |

With spare cores, pacing gains nothing and makes the rebuild 60% longer. Near saturation it helped, on thin evidence. It stays
because ingest is the main job and such a segment still tolerates three more failures.

## Decoding on the I/O loops

The checksums of the sources, the decoding, the check against the files' records and the checksum of the append moved
from the server's main loop to its I/O loops. `tools/benchmark.py paced --runs 1 --scale 0.2 --paced-gb-per-s 1`, three
times in alternation with an earlier build that also lacked some unrelated changes, at a load average of 50 to 75 on 32 cores:

| Build | Rebuild, s | p99 ms, healthy | p99 ms, in the rebuild |
|---|---|---|---|
| Main loop | 2.38, 2.61, 2.40 | 99, 67, 39 | 217, 191, 206 |
| I/O loops | 1.67, 1.91, 2.04 | 76, 51, 184 | 101, 205, 176 |

The rebuild was shorter in every pair. The load hides any effect on the p99, so the pacing's constants were left alone.

## Three slices at a time

A flash slice waited for the slowest of its ten sources before the next was requested. A rebuild of 0.39 GB on an idle site of 16 servers, in
alternation, at a load average of 27 to 82 on 32 cores:

| Slices in progress | Seconds |
|---|---|
| 1 | 2.19, 0.82, 1.80, 2.15, 1.73 |
| 3 | 1.55, 1.54, 1.80, 1.10, 1.35 |

The median fell by 14%, which is within the range of the runs. Slices from disks stay serial, because each takes 80 MiB.
[Pacing the drain](drain-pacing.md) has the p99 under ingest.

## What remains

Decoding reads ten bytes for each one rebuilt, so the copy runs at a tenth of [the read rate](read-path-tuning.md). Damage reaches
the manager with the shard leaders' heartbeats, within 300 ms. A repair that is sent to the failed server before the map shows
its failure waits 250 ms for its retry, and is usually the last to end.
