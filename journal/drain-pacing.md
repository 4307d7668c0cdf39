# Pacing the drain

## Problem

Ingest that was paced at 60% of the top rate had a higher p99 than a closed loop at the top rate. The segments of equally busy datasets fill together, so every server seals all of its open chunks at once. Drain yielded only to a loop that was over half busy, which at 60% none is. It then ran at the full speed of all disks, on the cores that the appends need.

## Trace

16 servers on 14 cores, with devices on tmpfs and chunks of 16 MiB; 1.2 GB/s of 2 MiB files in 14 datasets, which is 1.7 GB/s of cells. Other work kept the machine at a load average of 113, and the site had a higher priority. The segments filled after 1.9 s.

| Drain | Its rate, GB/s | Highest median latency of 100 ms of writes, ms | Longest write, ms |
|---|---|---|---|
| Unpaced | 6 to 7 for half a second, then none | 317 | 608 |
| Paced | 1.8 to 2.0 throughout | 35 | 56 |
| None, as a control | 0 | 90 | 137 |

The control shows the noise of that machine.
