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

Two further pairs at 1.15 GB/s also destroyed one server's devices after 3.2 s, at a load average of 90 to 107. That seals every open segment, so it starts a second burst of 4 to 5 GB/s. The p99 in ms:

| Drain | First 0.8 s | Then, before any drain | While the full segments drain | During the rebuild |
|---|---|---|---|---|
| Unpaced | 115, 159 | 43, 36 | 113, 219 | 246, 289 |
| Paced | 219, 226 | 30, 30 | 156, 152 | 127, 57 |

Pacing at least halves the p99 during a rebuild, which is still 2 to 4 times the undisturbed one. For the full segments it won two pairs of three. The control also slows down after 2 s, perhaps because the virtual machine's prefaulted memory is cold again by then.

The first 0.8 s are a second cause. A new client connects, touches its memory and opens a segment for each dataset, and in a run of a few seconds those writes are more than 1% of all. `tools/benchmark.py paced` starts a new client together with the rebuild, so both of its figures include that.

## Options

| Option | Judgement |
|---|---|
| Yield at a lower busy fraction | Not built. It only moves the burst to the moment at which flash reaches the limit of yielding |
| A rate that empties the queue in a fixed time | Not built as the only rule. Flash then holds that many seconds of ingest, and a short benchmark gains by postponing its drain |
| Segments of different sizes, so that they fill at different times | Not built. A failed server still seals them all at once |
| **1.25 times the recent ingest rate** | Built (`DrainPacer`). The work is spread, not postponed |

Pacing cannot fill flash. It ends 200 ms after the last append and when flash is half full, and it never holds the rate below a quarter of the sealed bytes each second, or below 64 MB/s. The constants were not tuned.
