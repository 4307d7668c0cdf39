# Where the time goes on separate machines

## The question

One machine cannot say whether servers of a campus-size site wait for each other or for their hardware, because there all processes share the cores. With 2 x 40 servers and 14 detector hosts: how far is ingest from the limit of the network and the disks, which machines finish last, and how long is the longest stall when a rack fails?

## Method

Virtual machines with a round trip of 2 ms: two cores for each server, four for each detector host. Their network is tunnelled through their own cores, and all 26 devices of a server are files on one virtual disk, so the rates are far below those of real hardware. Each site has 10 racks, 960 disks, 256 shards and 10+4.

Each host runs `paldera bench ingest --datasets 1 --writers 56 --max-bytes 2GB` and then `paldera wait --remote-safe`: 28 GB of 2 MiB files in all, while drain and replication run. Every machine samples `/proc/stat`, its processes' CPU times and `/proc/diskstats` twice a second. Each column is one run, on its own set of machines, so the columns do not compare the versions.

**The limit** is the network's. Plain TCP from the 14 hosts to the 40 servers carried 10.6 and 10.0 GB/s just before the runs, and the job sends 39.2 GB of cells. The disks took 57 and 66 GB/s together from `dd`, which is 1.4 s or less for flash and drain. Replication can overlap ingest, so the same time is a lower bound for it.

## The table

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Limit, s | 3.7 | 3.9 |
| Ingest: half of the hosts, 90% and the last had finished after, s | 9.4, 10.9, 11.3 | 8.5, 9.1, 12.8 |
| The last over the limit | 3.0 | 3.3 |
| Drain, as 98% of a server's device writes, s | 12.8, 15.8, 16.7 | 12.4, 13.0, 13.5 |
| Remote-safe, s | 24.4, 29.8, 29.9 | 27.8, 35.2, 35.6 |
| A typical file; the slowest 1% on the worst host, ms | 472; 2,116 | 442; 1,638 |
| Longest stall, s | 1.10 | 1.16 |

Shares of a machine's CPU time with 0.7.0, until 90% of the hosts had finished the phase. They are medians, so a column need not sum to 100. Those of 0.6.0 are within 5 points.

| | Detector host, ingest | Primary's server, ingest | North's server, replication |
|---|---|---|---|
| Computing in the store | 3% | 9% | 6% |
| Its system calls: sending, receiving, device requests | 5% | 9% | 6% |
| Sending: the machines' tunnel | 10% | 16% | 11% |
| Other: interrupts, the disk's kernel threads, etcd, the sampler | 8% | 30% | 19% |
| Waiting: the physical host ran something else | 1% | 5% | 2% |
| Waiting for the disk | 0% | 4% | 5% |
| Waiting: idle | 72% | 22% | 46% |
| The disk had a request | | 64% | 35% |

## Why the last were last

They were slower machines. The last detector host lost 44% of its time to other tenants, and took 12.8 s where the next took 9.1. In the first run three servers lost 39% to 48%, and placement had already given them a third fewer bytes. The hosts that were last to become remote-safe were not consistently the last to finish writing.

## What stands in the way

- **Ingest waits for servers.** The hosts are 72% idle with 56 files in flight. A row needs all of its 14 servers, and those are 74% busy, with the busiest at 87%. The store is a quarter of that load; the tunnel and the emulated disk are most of it. The limit leaves out both drain and replication, which use the same cores.
- **Replication is furthest from the limit**, at 8 to 9 times, although North is 46% idle and the primary 66%. So it waits for coordination. That was not traced, and neither was the difference between the two runs.

## Faults at 80% of the top rate

With 0.7.0, the 14 hosts offer 2.0 GB/s. Two disks fail, and 3 to 5 s later the manager's rack is cut off. No write failed, and every file was compared at both sites.

| Run | Load after the cut | Files | Longest stall | Hosts above 1 s |
|---|---|---|---|---|
| 1 | 0.7 s, by a mistake in the schedule | 22,918 | 1.75 s | 4 |
| 2, with the first run's disks still failed | 8 s | 19,096 | 1.42 s | 1 |

The stalls over 1 s began with the cut. The campus's 2 s holds; the target of 1 s is missed, and its cause was not traced. These runs wrote through the library, and had no readers.
