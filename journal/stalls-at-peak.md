# Measuring stalls at 80% of the top rate

## Method

A shared machine has no steady top rate, so `tools/measure_stalls.py` caps drain and the WAN at 28 MB/s and offers 22.4 MB/s on two sites of 16
servers, with followers and readers at both. The CPUs are therefore not at 80%. The hot dataset is the exception: it is paced at 80% of a
closed-loop run just before it. Simulated runs are capped in the same way, at 5.4 MB/s; of those, only the slow flash device has a second site.

The first runs stalled for up to 10 s before any fault. Two causes were the measurement's:

- A profile of the client had 93% of its time in the kernel's clearing of new pages, about 20 ms for each megabyte on this virtual machine.
  The tool now writes the primary's flash files first. A client's first second is still slow, and once stalled for 2.1 s.
- `cluster up` starts each server in its own session, where it lost the tool's scheduling priority.

## Results

Real processes, one run for each figure, at a load average of 65 to 130 on 32 cores. No write failed.

| Case | Longest stall, ms | Longest close, ms | Simulated stall, ms |
|---|---|---|---|
| 14, 200 and 2,000 datasets | 141, 85, 135 | 48, 84, 130 | 11 |
| Flash fills | 914 | 28,000 | 575 to 644 |
| The backlog fills | 890 | 30,500 | 643 to 668 |
| Servers paused in turn | 992, 945 | 992, 945 | 559 |
| Three run 10% of the time | 878, **1,102** | 1,396, 1,443 | 650 to 909 |
| A silent chunk server, with 2.1% more bytes | 85 | 102; 95 without the fault | 64 |
| A split of 32 servers | 1,056 | 1,055 | 1,303 and 1,560 |
| A slow flash device: p99 372 ms for 12 s, then 2.0 ms as before | | | 399 |
| Hot dataset, killed leader: no loss of rate at 5,600 files/s, **8%** at 8,900 | 131, 170 | 131, 622 | |
| Hot dataset, paused leader: 1.1% less rate | 362 | 1,056 | 475 |
| Quiet beamlines across a killed manager: p99 20 ms, against 77 ms before the throttling | 736 at the change | | |

A leader with 5% packet loss blames one chunk server after another until it is marked slow: 0.6 and 2.3 s in two simulated runs.

The closes of 28 and 30 s are of beamlines that offer several times their share for 20 s, so their files queue. One earlier run of the hot dataset, beside
a second cluster, lost 23% of its rate after a kill with no stall above 140 ms. Neither loss was traced; three further kills at a fixed 4,900 files/s lost nothing.

## Changes from these runs

| Finding | Change | Gain |
|---|---|---|
| A burst filled flash devices | [Buckets keep their deficit](admission-control.md#buckets-that-are-larger-than-the-free-space) | Highest level 94% to 87% |
| A silent chunk server cost 99 and 105 ms | The wait for acknowledgements that are already in a socket is 10 ms instead of 20 | 74 to 64 ms, simulated |
| After a split, a leader found the silent servers in up to seven attempts, with a doubling delay between them | No growing delay after an attempt that waited for a timeout | 1.95 to 1.56 s, simulated, together with the last change of [starved servers](starved-servers.md) |
