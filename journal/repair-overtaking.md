# Urgent repairs overtake running ones

## Problem

The scheduler started repairs in margin order, and each disk served them in margin order. Yet when three disks of a
10+4 site were blanked, 17 of 130 chunks finished while a more damaged segment had got nothing back. The failures reach
the manager some hundred milliseconds apart, so repairs of margins 3 and 2 already run when margin 1 appears. A disk
orders only what is in its own queue, and a repair of margin 1 waits for the slowest of ten disks. Less urgent repairs
also started as soon as the urgent ones had all started.

Separately, a new manager repeated 222 running repairs in a campus run, and a repair whose margin fell started again
from its first byte.

## Options

| Option | Verdict |
|---|---|
| Cancel less urgent repairs | Loses up to 256 MiB of work each. Not built |
| Delay only their commits | Gives the order, but frees no disk, network or core for the urgent ones. Not built |
| Suspend them before their next read, write or seal | Chosen |

The manager tells every server the lowest margin that waits or runs, and starts nothing above it. The suspension is a
lease of three failure timeouts, so a dead manager suspends nothing. One repair has precedence for a minute at most, and
loses it with its third failure in a row: otherwise one undecodable segment would stop the rebuild of the site.

The price is idle disks during the last repairs of each margin. `tests/rebuild_model` drives the scheduler without the
coordinator and the workers, so its figures do not include that time.

Adoption needs no new record or listing. The segment table already names the server of the attempt that may commit, so
the new manager sends its request there, and the worker attaches it to the running attempt. A stale name only chooses
the destination of a new attempt. The same request with a lower margin raises the priority in place, and the reads of
the current slice are issued again, because queued reads keep their priority. The manager does not know which sources an
adopted attempt reads, so it charges the load to those that it would have chosen.

## What each change gained

One site of 16 servers at 10+4 with 96 segments of 200 kB chunks, disks of 120 kB/s, three of them blanked under light
ingest. An inversion is a chunk that finishes while a more damaged segment gets nothing back, sampled through
`admin locate` about every 1.5 s. The load average was 50 to 120 on 32 cores, and each run has its own placement.

| Variant | Inversions, of about 125 chunks | No segment misses 3 | None misses 2 | All rebuilt |
|---|---|---|---|---|
| 0.1.0 | 43 (17 in the first report) | 14 s | 35 s | 87 s |
| Suspension | 13, 14 | 19, 18 s | 31 s, not recorded | 87 s, not recorded |
| And precedence during a retry's backoff | 7, 19 | 12, 17 s | Not recorded | Not recorded |
| And demotion | 0, 0 | About 20 s, at most 13 s | About 40 s in both | 23 and 3 chunks left at 100 s |

The order now holds, but no phase became measurably shorter, and the whole rebuild took at least 15% longer. One read
occupies such a disk for 1.7 s, so the last repair of a margin keeps the other disks idle for 10 s and more. We kept
the suspension because the promise is about the order. Its cost on disks of real speed has not been measured.

## Wrong guess

After the first variant, eleven inversions fell into one sample. We took that for a failed urgent attempt whose backoff
released the others. That gap was real, but the log showed no failure. A server that loses a disk is reconciling for
100 to 400 ms, which lowers the margin of most segments, and the repairs that started in that moment kept margin 1 to
their end: 19 of them for 6 segments that missed three chunks. The manager now demotes a running repair whose margin has
risen.
