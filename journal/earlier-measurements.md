# Earlier measurements

These figures are of version 0.1.0, or, in the first two sections and where marked "current", of commit `3bd6565`.
[Performance](../docs/performance.md) has today's.

## Against version 0.1.0

Commit `3bd6565` and version 0.1.0 alternated three times on an AMD EPYC virtual machine with 32 cores and 125 GiB. Each load has a fresh site
of 16 servers, with devices on tmpfs and prefaulted memory, and verifies its files. Runs are in order, with the median in bold.
Other tenants of the host disturbed the first two rounds, so **the third is the best comparison**. Rates are in GB/s unless a row names a unit.

| Work | 0.1.0 | Current | Ratio in round 3 | Target |
|---|---|---|---|---|
| 20 GB of 2 MiB files from 56 writers, while flash has room | **3.57**, 3.50, 6.71 | 4.34, **4.65**, 6.79 | 1.01 | 95% of the bare pipeline. Missed: 77% |
| Reading them | **7.29**, 4.79, 10.19 | 6.43, **7.21**, 7.28 | 0.71 | 2x MinIO. Missed: 0.85x |
| Sustained, with `--flash-size 128MiB` | **3.96**, 3.38, 4.75 | **3.32**, 3.11, 4.57 | 0.96 | 2x MinIO. Missed: 1.2x |
| Reading them | 6.73, **7.02**, 8.42 | 5.66, **5.97**, 8.14 | 0.97 | |
| 10 GB with `--servers 5 --code 2+3 --flash-size 512MiB` | 0.83, **1.79**, 2.03 | 2.08, **2.21**, 2.37 | 1.17 | 1.6x. Missed |
| Reading them | 2.20, **3.56**, 4.48 | 5.60, **6.32**, 7.36 | 1.64 | |
| 8 GB of 2 GiB files from one writer | **1.43**, 1.27, 1.56 | 3.13, **3.98**, 4.53 | 2.9 | 5 GB/s. Missed |
| Reading them | **2.78**, 2.45, 3.07 | 5.63, 6.58, **6.46** | 2.1 | 8 GB/s. Missed |
| 200,000 files of 2 KiB from 4,096 writers in 14 datasets, 1,000 files/s | **100**, 86, 115 | 74, **84**, 100 | 0.87 | No slower. Missed |
| Reading them with 1,024 readers, 1,000 files/s | 17.9, **19.3**, 30.5 | 15.4, **22.0**, 29.4 | 0.96 | |
| The same files in one dataset, 1,000 files/s | **46**, 33, 48 | 34, **34**, 44 | 0.93 | 50,000 files/s. Missed |
| Reading them, 1,000 files/s | 18.2, 13.5, **17.7** | Timed out, 8.1, 8.9 | 0.51 | No slower. Missed |
| One file of 2 GB through the mount | **1.12**, 1.05, 1.35 | 1.09, 1.47 | | 3 GB/s. Missed |
| Reading it | 1.06, **1.07**, 1.30 | 1.04, 1.32 | | 4 GB/s. Missed |
| An idle site with etcd, cores | **0.45**, 0.49, 0.42 | 0.49, **0.47**, 0.43 | 1.02 | |
| The bare pipeline | **7.43**, 6.89, 8.87 | | | |
| MinIO: writes; reads | **2.36**, 2.20, 3.71; **6.16**, 5.49, 8.57 | | | |

**Slower than 0.1.0:** reads of small files in one dataset run at about half the rate. Small writes in 14 datasets, sustained ingest and its reads
were slower in all three rounds. Reads from flash and small writes in one dataset were slower in two. The mount needs 1.6 to 1.8 CPU s for each GB
written, against 1.0 to 1.2. In the small reads, the shard's leader spends 58% of its time in verified reads of its store, half of that loading buckets that its cache lacks. The other causes have not been traced. Sixteen servers on 32 cores have no [I/O loops](io-loops.md), so they gain nothing from them.

The loads are `paldera bench ingest` and `tools/measure_mount.py stream`. Cells with two values lack the third round. The peers ran in the rounds of 0.1.0,
and are described [below](#ingest-and-reads-beside-ceph-and-minio). In the two disturbed rounds, `tools/benchmark.py one-file` wrote one file of 6 GB through the library
at 3.0 and 4.0 GB/s and read it at 7.8 and 9.2; `put` reached 2.5 and 3.9, and `get` 4.5 and 7.8.

## One server at the full mix

`tools/measure_one_server.py --cores N` loads one server on loop devices, with io_uring and O_DIRECT. For each byte of cells that it appends, it drains five eighths
and serves a byte to replication over TLS, analysis and a rebuild. It is also a replica of 5,000 closes/s. Every byte is compared, and no run had an error.

| Cores | GB/s of cells: two runs of 15 s in the disturbed rounds above | Cores used | Close p99, ms | Three runs of 8 s on a quiet machine, at `fff24c0` | Target |
|---|---|---|---|---|---|
| 8 | 2.04, 1.94 | 5.5, 5.4 | 93, 94 | 2.21, 2.13, 2.43 | 3.2. Missed |
| 4 | 1.24, 1.45 | 3.2, 3.6 | 132, 91 | 1.60, 1.60, 1.77 | 1.6. Met only in the earlier runs, with no margin |

The kernel needs another 1.1 to 1.9 cores to emulate the devices. Commit `fff24c0` predates the metadata loop. There, one I/O loop carried 0.68, 0.75 and 0.76 GB/s,
and four carried 2.06, 2.14 and 2.16: 2.9 times as much, against a target of 3. [The journal](io-loops.md) has the roofline and the bottleneck.

## Ingest and reads, beside Ceph and MinIO

`make bench` measures Paldera store on fresh sites of 16 servers, with devices on tmpfs, default settings and 56 writers, and
verifies every file. The figures are the median and range of three runs on an idle AMD EPYC (Zen 3) virtual machine with 32
virtual cores and 125 GiB, alternating with the peers, with memory prefaulted for all. Runs end after 26 GB.
In these runs MinIO wrote 2 MiB files at 3.93 GB/s and read them at 8.79, and Ceph reached 2.76 and 3.93.

| Work | Paldera store | MinIO | Ceph | Target | Result |
|---|---|---|---|---|---|
| CPU s/GB while flash has room | 3.88 (3.60 to 3.98) | 6.22 (5.94 to 6.31) | 9.13 (9.02 to 9.45) | A third | Missed: 0.62 |
| CPU s/GB, sustained | 5.48 (5.02 to 5.59) | The same | The same | A third | Missed: 0.88 |
| Close p99, ms | 82 (78 to 106) paced at 3.7 GB/s; 53 (39 to 62) in a closed loop | 115 (113 to 131) | 83 (80 to 92) | A fifth of MinIO's | Missed: 0.72 |
| 64 MiB files, GB/s | 7.53 (6.85 to 7.53) | 4.94 (4.82 to 5.31) | 2.85 (2.53 to 2.87) | 2.5x | Missed: 1.5x |
| Beamtime mix with its readers, GB/s | 4.01 (3.97 to 4.02) | | | 2.5x | Missed: 1.02x MinIO's 2 MiB rate |
| Flash on a virtual disk, for 5 s, GB/s | 1.59 (1.55 to 1.71) | | | 90% of the bare pipeline | Met: 105% |
| Ingest through S3 | See [S3 gateway](#s3-gateway) | | | 2x | Missed: 1.4x |
| Ingest through four mounts, GB/s | 4.17 (3.79 to 4.56) | | | 1.5x | Missed: 1.06x MinIO's 2 MiB rate |
| Reads of 2 MiB ranges, GB/s | 9.56 (9.07 to 9.68) | | | 2.5x | Missed: 1.09x MinIO's whole files |
| Second read of the files, with a server down, GB/s | 8.63 (8.46 to 9.46) | | | 70% of healthy | Met: 98% |
| 2 KiB files, half in one dataset, files/s | 67,000 (60,500 to 68,300) | 5,660 (4,640 to 5,680) | 4,170 (3,680 to 4,270) | 40,000; 10x | Met: 11.8x |
| Rebuild of about 1.15 GB, idle, s | 1.85 (1.51 to 2.14) | | 4.57 (4.42 to 5.06) | 3x | Missed: 2.5x |
| The same with 4 s of ingest at 3.7 GB/s | 6.1 s (5.6 to 6.5); 3.69 GB/s; p99 195 ms (179 to 220), against 75 (63 to 76) before | | | The rate holds; p99 doubles at most | Ingest holds; missed: p99 2.6x, and the rebuild takes 3.3x |
| Replication of 8 GB without a WAN limit, GB/s | 1.77 (1.71 to 1.79) | | | Half of sustained | Missed: 40% |

- The bare pipeline only checksums, encodes, sends and writes durably into preallocated files. In runs of 3 s it reached
  9.07 GB/s (8.65 to 9.22) at 3.47 CPU s/GB in memory, and 1.51 GB/s (1.45 to 1.58) on the disk. It misses the target of
  a third of the CPU time too.
- MinIO is RELEASE.2025-01-20, one process with 12 drives at 9+3, so its cells cross no network. Ceph is 16.2.15, with 12
  BlueStore OSDs at 8+3 through librados, and `osd_max_backfills = 16` for the rebuild. Their CPU figures leave out the
  clients; Paldera's include clients and etcd. For 2 KiB files they had 256 writers, which was faster than 56, and Paldera had 4,096.
- While flash has room, part of the drain is deferred, and its CPU time is not in that row. About a tenth of the ingest rate comes from
  huge pages that servers request for flash devices on tmpfs, which real devices do not need and the peers do not use.
- Paced latencies count from the time a write was due. The peers' are those of a closed loop at their top rate.
- Paldera's rebuild destroys all six devices of one server, and includes detection. Ceph's disk is marked out at once.
- Replication is timed from the first write, and both sites and the WAN emulator share the machine.

The journal has the roofline and the bottlenecks of [writes](write-path-tuning.md), [reads](read-path-tuning.md),
[rebuild](rebuild-speed.md) and [replication](replication-throughput.md).

## Commands

`make bench BENCH_ARGUMENTS='commands listing'`, one run on an idle machine of the same kind. Local files are on tmpfs.

| Command | Result |
|---|---|
| `put -r`, `get -r` and `verify` of 100,000 files of 2 KiB | 4.5 s, 4.4 s and 4.2 s |
| `ls` of a million files | 5.1 s |
| `stat`, and a lookup miss | 26 ms and 21 ms |
| `cluster up` of one site, and after all 16 servers were killed | 1.5 s and 1.0 s |

## Memory under overload

`make bench BENCH_ARGUMENTS='overload gateway-overload'`, with the default [limits](../docs/sizing.md#memory) and 128 MiB for RocksDB, on a 32-core machine
that other work kept at a load average of 40 to 48. Medians and ranges are of three runs; the first row is one run.

| Load | Peak resident memory of a server | Requests of another key, 2 MiB each |
|---|---|---|
| Five servers have 2,000 writers, and 16,000 readers that are paused for 80% of the time | 577 MB; no operation fails | |
| One gateway has 1,200 paused downloads of 300 keys | 442 MB (434 to 444) | Slowest upload 1.6 s (1.4 to 2.8), slowest download 2.6 s (2.4 to 3.7) |
| Then also 1,200 paused uploads of 100 keys, and 6,000 idle connections | 699 MB (686 to 713) | 0.14 s (0.10 to 0.20) and 2.5 s (2.1 to 2.5) |

## Campus profile

Two sites of 40 servers and 960 disks, with devices on tmpfs, on a 32-core AMD EPYC virtual machine that other work kept
at a load average of 110 to 120. One run.

```sh
paldera cluster up DIR --profile campus
paldera --config DIR/primary/client.toml bench beamtime --rate 45MB/s --duration 2m --time-series run.csv
```

| Figure | Result |
|---|---|
| Start of both sites | 7.0 s; 2.4 s at a load average of 3 |
| Ingest | 45.0 MB/s, 100% of the schedule, never throttled; flash peaks at 14% |
| Errors, violations | None; all 2,447 files verified at both sites |
| Close latency p99, longest stall | 104 ms, 222 ms; 21 ms and 43 ms at a load average of 3 to 14 |
| Drain, seconds 60 to 180 | 27.8 MB/s, of a cap of 28 MB/s |

### WAN emulator

With 12 plain TCP connections for 3 s on a busy 32-core AMD EPYC machine, the [emulator](campus-faults.md#the-campus-profile-and-the-emulated-wan) carries
25.4 MB/s with `--wan-rate 25MB/s`, and 1.45 GB/s without a limit.

## Rebuild

`python3 tools/measure_rebuild.py DIR` prefills one campus site to 200 chunks of 200 kB a disk, runs a beamtime at 45 MB/s
for 3 minutes, and fails a disk, a second disk 3 s later and a server 3 s after that. The server's grace period is 30 s
instead of the profile's 5 minutes. Two runs on a 32-core AMD EPYC virtual machine at a load average of 57; the second had
`--fault-interval 2`.

| Figure | Result |
|---|---|
| Ingest | 100% of the schedule, no failed write, p99 77 and 45 ms, longest stall 148 and 60 ms |
| From the first fault until no segment is two chunks short | 17 and 15 s |
| Until full protection, with the grace period | 122 and 128 s |
| Repairs started at margin 1, 2 and 3 | 1, 116 and 5,267; 1, 120 and 5,332. None while a lower margin waited |
| Surviving disks that served repair reads; that received rebuilt chunks | 934 of 934; 927 |
| The busiest disk's repair reads over the mean | 1.25 and 1.32 |
| Afterwards, without the failed hardware | Every cell of 17,396 files is intact |

## Stalls

`python3 tools/measure_stalls.py DIR [--profile campus]` runs beamtimes at 45 MB/s on one site. In each, a server and its
etcd member are killed, paused or cut off for 6 s, and then return. It needs root and Debian's `nftables`. The table has
the longest stall of any beamline in ms, one run each, on a 32-core AMD EPYC virtual machine at a load average of 80 to 140. No write failed.

| The server is | 40 servers: killed | Paused | Cut off | 16 servers: killed | Paused | Cut off |
|---|---|---|---|---|---|---|
| The leader of the busiest beamline's shard | 112 | 591 | 610 | 88 | 631 | 1,034 |
| The manager | 47 | 564 | 546 | 87 | 522 | 965 |
| The etcd leader | 477 | 540 | 499 | 390 | 446 | 547 |

A silent server costs one failure timeout (500 ms), or two when a writer meets it again in its next segment. Servers that
are starved of CPU time can exceed 2 s; see [the journal](campus-faults.md#stalls).

## Hardware changes

`python3 tools/measure_hardware_changes.py` runs beamtimes at 10 MB/s, with files of a tenth of the size, on one local site of 16 servers,
with a failure timeout of 500 ms. Three runs each, on a 32-core AMD EPYC machine at a load average of 70 to 80. No write failed.

| During the beamtime | Duration of the change | Longest stall of any beamline, ms |
|---|---|---|
| Nothing | | 126, 61, 191 |
| `admin restart` of all servers | 31 s | 121, 175, 112 |
| Evacuation of the manager's server, after 5 s of ingest | 1.6 to 1.8 s | 124, 112, 154 |

On one site of the campus profile (40 servers, 256 shards) at 5 MB/s, `admin restart` took 100 s, and the evacuation of a
server with 18 MB on its modelled disks 10 s. The longest stall of that one run was 112 ms.

## One hour of faults

The [soak run](../docs/development.md#soak-run), with `--seed 3 --cluster-option=--failure-timeout=4s`, ran once at commit 09f7abd with devices
on tmpfs, on a shared 32-core AMD EPYC machine at a load average of 60 to 120. It made 48,700 writes and deleted nearly all files, through
154 fault rounds. No promise was broken in 178,695 operations, no metric failed the tool's test, and both sites were empty after the
final deletion.

![Resource use over the hour; blue is the primary and orange is North](soak.svg)

| Median, at the server or site where it grew most | Minutes 20 to 40 | Minutes 40 to 60 | |
|---|---|---|---|
| Server, resident anonymous memory | 56 MiB | 61 MiB | Falls again after peaks of up to 105 MiB; drifts by about 1.5 MiB in 10 minutes |
| Server, heap in use | 14.8 MiB | 15.4 MiB | |
| Server, descriptors | 182 | 197 | |
| Mount, memory | 41 MiB | 42 MiB | Falls again after peaks of up to 61 MiB |
| etcd, memory | 74 MiB | 78 MiB | |
| etcd, database | 0.7 MiB | 0.8 MiB | |
| Shard logs, segments of 16 shards | 16 | 16 | |
| RocksDB | 0.8 MiB | 1.3 MiB | Within the test's minimum of 1 MiB. One dataset of the load is never removed and [keeps its events](../docs/operations.md#freeing-space) |
| Server and etcd logs | 0.1 MiB | 0.1 MiB | Grow with the faults, up to [their limits](../docs/monitoring.md#logs) |
| Audit log | 0.5 MiB | 1.0 MiB | Not judged: grows to its [limit of 1 GiB](../docs/monitoring.md#logs) |
| Capacity used, for about 350 MiB of live data at 4+3 | 740 MiB | 741 MiB | |

After a burst of 2,000 writers on five servers, the largest server falls from 40 to 52 MiB to 14 to 18 MiB within 30 s (three runs).
Returning memory costs about 3% of sustained ingest, which is less than the range between runs; the [journal](soak-run.md#cost) has them.

## S3 gateway

The figures of this section and the next two are the median and range of three runs on an idle 32-core AMD EPYC virtual
machine, on fresh local clusters with 16 servers a site, devices on tmpfs and prefaulted memory.

One load generator drives both systems alternately: 56 connections over HTTP, 26 GB of 2 MiB objects, `UNSIGNED-PAYLOAD`, and
every download compared. MinIO is set up as above. `make bench BENCH_ARGUMENTS="s3 s3-tls"` runs the same load, with
checksums, through `bench ingest --s3`.

| Work | Paldera store, 16 gateways | MinIO | Target | Result |
|---|---|---|---|---|
| PutObject, GB/s | 5.53 (5.44 to 5.60) | 3.93 (3.87 to 4.11) | 2x | Missed: 1.4x |
| Its p99, ms | 41 (40 to 41) | 115 (113 to 131) | | |
| Its server CPU s/GB | 4.15 (4.10 to 4.26) | 6.22 (5.94 to 6.31) | | |
| GetObject, GB/s | 7.06 (6.88 to 7.18) | 8.79 (8.66 to 9.54) | | |
| PutObject through `bench ingest --s3`, GB/s | 4.51 (4.23 to 4.64) | | | |

The native write path bounds the upload rate ([journal](s3-throughput.md)). With five I/O loops, one current gateway over TLS
takes 0.78 GB/s (0.74 to 0.84) and serves 1.10 (1.09 to 1.27), against 0.27 and 0.35 with one thread (`tools/measure_gateway.py --tls`, three runs at a load average of 63 to 79).

## Followers

`python3 tools/measure_visitors.py followers` offers 5,000 files/s, first alone and then with 1,000 followers over TLS. Every
follower gets every event once and in order.

| Latency in ms | p50 | p99 | Target for p99 | Result |
|---|---|---|---|---|
| Close to notification at the primary | 25 (24 to 26) | 47 (46 to 51) | 100 | Met |
| Close to notification at North | 59 (52 to 69) | 95 (82 to 133) | 250 | Met |
| Close without followers | 5.2 (5.2 to 8.4) | 14 (14 to 24) | | |
| Close with followers | 10 (9.4 to 15) | 42 (28 to 48) | Within 10% | Missed: 2.0 to 3.0 times |

Both sites, the WAN emulator, the writers and the followers share the machine's cores. The current code spaces its answers to followers; two runs on a
loaded machine gave [1.6 and 1.1 times](one-dataset.md#followers), which is too noisy to decide the target.

## A greedy key

`python3 tools/measure_visitors.py greedy` paces ingest of 2 MiB files at 0.5 GB/s, while 64 processes with one read-only key
use all 16 gateways over TLS as fast as they can. Ingest keeps 0.49 to 0.50 GB/s.

| The key's work | Close p50, ms | Close p99, ms | Longest stall, ms |
|---|---|---|---|
| None | 3.4 (3.3 to 3.7) | 46 (34 to 55) | 59 (54 to 62) |
| Downloads of a 256 MiB file | 6.0 (5.9 to 6.0) | 99 (69 to 143) | 123 (67 to 167) |
| Listings of 50,000 files | 6.5 (5.3 to 6.8) | 71 (51 to 104) | 89 (63 to 114) |

## Burst

`python3 tools/burst.py OUTPUT_DIRECTORY [--fail-disks N]` offers 45 MB/s for 3 minutes to the campus profile with a tenth
of its flash, and drain is capped at 28 MB/s. Disks of one server fail after 108 s. One run each, with devices on tmpfs, on
a 32-core AMD EPYC virtual machine that other work kept at the load average shown. Rates are of the settled phase, from
20 s after throttling begins. `tools/plot_burst.py` draws the same plot from any `bench beamtime --time-series`.

![Offered, admitted, drained and replicated rates and flash use, with one failed disk](burst-tenth.svg)

| Run | Admitted MB/s (10 s windows) | Drained MB/s | Flash | Longest stall | Load average |
|---|---|---|---|---|---|
| Campus, 1 disk fails | 26.0 (22.9 to 29.2) | 27.9 | 80% to 82% | 0.92 s | 84 |
| Campus, 24 disks fail | 25.1 (21.9 to 29.9) | 26.3 | 80% to 83% | 0.95 s | 50 |
| `--profile small --flash-size 128MiB --drain-rate 28MB/s --wan-rate 25MB/s --failure-timeout 2s`, no failure | 26.7 (22.0 to 31.2) | 28.0 | 78% to 82% | 0.95 s | 75 |

No write failed, and every file was verified at both sites. Admitted bytes count when their file closes, and one file of
64 MB moves a window by 6.4 MB/s. The ten smallest beamlines wrote their whole schedule. Their single files were up to
0.4, 5 and 15 s late, because so little flash bounds their [reserve](../docs/operations.md#admission) to about one large file. The second row
is just below 90% of the full drain rate (25.2 MB/s).

## Replication

`python3 tools/wan_backlog.py --file-size SIZE [CLUSTER OPTIONS]` clears a backlog of 1.8 GB in 14 datasets over two links of
12.5 MB/s, one of which is cut halfway. The figure is user data over what the working links could carry, the cut included. One run
each, on the campus profile, on a 32-core AMD EPYC virtual machine at a load average of 31 to 83.

| Read from | 2 MB files | 64 MB files |
|---|---|---|
| Flash | 99% | 99% |
| Disk for 56% to 57% of the bytes (`--flash-size 32MiB --backlog 4GB`) | 93% | 94% |

`python3 tools/measure_new_datasets.py` stores 100,000 datasets of one 8-byte file below one proposal with `put -r`, on 2 x 7
servers (4+3, 16 shards, devices in tmpfs), and counts the files at North. One current run each, on the same machine at a load average of
37 to 110.

| WAN | `put -r` | Until the backlog is empty afterwards |
|---|---|---|
| Up | 246 s | 0.3 s |
| Cut during `put -r` | 149 s | 178 s |

`backlog_benchmark --seconds 30` models the full-size campus in virtual time: 960 disks with 8 ms seeks that hold the whole backlog,
and 25 GB/s of links. It runs the real disk queues, read-ahead and transfer schedulers, without payload bytes or
metadata. By default there are 2,000 datasets of 2 MB files, every disk drains 41 MB/s, and client reads take 10% of its time.
The current code clears 720 TB in 8 hours at 25 GB/s.

| Options | GB/s |
|---|---|
| None, or `--writers 16` (interleaved in each dataset) | 25.0 |
| `--datasets 1`; seeds 1 to 3 | 24.9 to 25.0; 24.8 with files of 1 GB |
| `--client-load 0.3` with 200 datasets; with 30; with 14 | 22.8; 20.0; 22.2 to 22.8 |

Under 30% client load, the target of 22.5 GB/s is missed by 30 datasets, and by one seed of three with 14. The model has no CPU cost.

Without a WAN limit, 100,000 files of 2 KiB from `bench ingest --writers 4096` replicate at 27,000 files/s (23,900 to 29,900) in
14 datasets, and at 14,200 (11,800 to 14,600) with `--hot-share 0.5`. These are three runs on two local sites of 16 servers, timed from the first write, on a 32-core AMD EPYC virtual
machine that was 34% to 74% idle. The current code replicates one dataset at 8,500 to 15,700 files/s, against 4,600 to 7,800 before and a target of 40,000
(`tools/measure_one_dataset.py replication`, 7 servers a site, four runs each at a load average of 27 to 130).

## Cold reads

Files of a beamtime on 16 servers and 64 modelled disks (8 ms seeks, 200 MB/s), with their flash copies ignored, on a 32-core
AMD EPYC virtual machine. [The journal](striping-or-packing.md) has the script and the comparison with packed files.

| Reads | GB/s | Limit |
|---|---|---|
| Random order, 256 readers; three runs | 0.92 (0.85 to 0.94) | Ten seeks for each file |
| The same with a server down | 0.87 (0.85 to 0.89) | The same |
| `get -r` of one beamline; two runs on a loaded machine | 0.81 and 0.96 | One client, and ten disks for each segment |

## Separate hosts

One server per virtual machine (AMD EPYC), with sparse-file devices. The network is tunnelled through the machines' own
cores, with a round trip of about 2 ms, and processor speeds differ by up to a factor of 2. Each row is one run.
[Testing on your own hosts](../docs/development.md#testing-on-separate-hosts) has the commands.

### The campus run

The campus profile on 2 x 40 machines, with two cores at the primary and one at North, at commit `1b53076`. Flash holds 24 GB of user
data. The WAN has a round trip of 4 ms and two links, which are two ports under one limit of 100 Mb/s for each working link.
14 client machines offer 45 MB/s for 30 minutes, with 308 followers and analysis jobs at both sites.

![Offered, admitted, drained and replicated rates and flash use over 30 minutes](../docs/burst.svg)

| Seconds | Events | Admitted MB/s | Replicated MB/s | Longest stall |
|---|---|---|---|---|
| 0 to 1,076 | One link is cut for 60 s, and later both for 30 s | 44.6, all that was offered | 22.9 | 0.50 s |
| 1,076 to 1,320 | Throttled; a disk fails | 27.6 | 24.2 | 0.80 s |
| 1,320 to 1,534 | Throttled, with one link cut. Within 6 s, two more disks fail and the manager's server silently loses power | 27.6 | 11.6 | 1.14 s |
| 1,534 to 1,800 | Throttled; that server's chunks are being rebuilt, both links are cut for 20 s, and the server returns | 28.7 | 22.8 | 0.78 s |

| Figure | Result |
|---|---|
| Violations, failed writes | None |
| Stalls | 1.14 s at most, at the power loss. The target is 2 s |
| Throttling | Begins with flash at 80%, which then peaks at 81%. 28.0 MB/s on average, and 24.4 to 31.8 in 60 s windows. No refusal |
| Close latency p99 while not throttled | 112 ms |
| Quiet beamlines | The ten smallest wrote their whole schedule. Seven had a p99 latency of 0.09 to 0.37 s, and the three largest of them 1.2 to 4.1 s |
| The four largest beamlines | Wrote 70% to 96% of their schedule, and fell up to 10 minutes behind it |
| Repair | 17 s for the first disk. 19 s from the power loss until no segment missed two chunks; none ever missed three. No repair started while a lower margin waited |
| Backlog | 29.2 GB at most. The WAN's limit was lifted after the load |
| Read-back | Two machines of each site were destroyed after the load. All 31,125 files (69.4 GB) were then verified at both sites, during and after that rebuild |

The plotted drain rate dips when a server fails, because the counter is a sum over the live servers.

### Restarts and loss of the primary

The same profile on one-core machines with 68 MiB flash devices, at commit `17cd2ed`. Under 45 MB/s, the WAN is cut three times and halved once,
and each site loses power once. After 300 s, while it throttles, the primary is destroyed, then two disks and a server at North.

| Figure | Result |
|---|---|
| Violations | None, in 7,443 listings and 22,342 lookups at North before the loss |
| Power loss of the primary for 8 s | Writers stall for 23 s; no write fails |
| Files reported remote-safe | All 2,064 are read at North |
| Files that North had published | All 2,408 pass `paldera verify`; North then accepts a write |

### Power loss and stalls

One site of 18 machines at 10+4 with 256 shards, under `bench beamtime --rate 20MB/s --size-scale 0.1`. Each fault lasts for
6 or 7 s. The table has the longest stall in seconds. Every server leads about 14 shards.

| Fault | 4 cores: manager | etcd leader | Other server | 1 core, two runs: manager | etcd leader | Other server |
|---|---|---|---|---|---|---|
| Silent power loss | 0.48 | 0.61 | 0.61 | 0.92, 1.28 | 1.29, **2.06** | 0.81, **2.27** |
| Pause | 0.60 | 0.68 | 0.61 | 1.01, 1.95 | 1.65, 1.28 | 1.52, 1.88 |
| Outbound cut | 0.56 | 0.69 | 0.72 | **2.15**, 1.75 | 1.31, 1.93 | 1.59, 1.07 |
| Inbound cut | 0.57 | 0.75 | 0.74 | **2.07**, **2.47** | 1.09, 1.33 | 1.25, 1.01 |

The table is of a build without [batched etcd transactions](file-rate.md#one-etcd-transaction-for-many-shards). With them, eight pauses of one-core
servers stalled writers for 0.8 to 1.8 s, and nine pauses on other machines for 0.5 to 1.4 s, with a median of 0.72 s.
One core, shared with etcd and the network, leaves little margin to the 2 s target.

A split of that site into halves for 8 s leaves neither half enough servers for a segment, and stalled writers for 11.2 and 12.1 s. A site
of 40 two-core servers continues in one half: two such splits stalled writers for 4.3 and 3.8 s.

| Runs | Power losses of the whole site | Acknowledged files | Lost, wrong or failed |
|---|---|---|---|
| The three above; one also splits the site in halves for 8 s | 5 | 92,293 | None |
| A build that opens its devices without `O_DIRECT` | 3 | 6,357 | None |
| Control: that build without `fdatasync` on its devices | 1 | 755 | All |

The emulated power loss drops unsynced pages, but keeps `O_DIRECT` writes and never tears a block. The first row therefore
tests recovery, RocksDB and etcd, and only the second tests the syncs of the chunk store. Torn writes are covered by the
[simulator](../docs/development.md#simulator) alone, and volatile caches of real drives by nothing.

## Scale

The virtual machines of [the previous section](#separate-hosts), at 10+4 with 256 shards. One close alone takes 14 ms on
them and a lookup 5 ms, against 1.9 and 0.5 ms on one machine's loopback. [Testing at scale](file-rate.md#procedure-of-the-runs-at-scale) has the
commands, and [sizing](../docs/sizing.md#metadata) the extrapolation to a full site.

### File rate

2 x 40 servers, with 4 cores at the primary and 2 at North, and an unshaped WAN. Each of 14 client machines is one
beamline, with files of 2.25 kB. Ranges are over the clients and runs. No write failed.

| Load | Runs | Close p50, ms | Close p99, ms | Replication |
|---|---|---|---|---|
| 20,000 files/s in 14 equal datasets | 12 and 30 s | 25 to 40 | **50 to 90** | Keeps up, about 4,600 files behind |
| 20,000 files/s of `bench beamtime`, with its readers and a new dataset every 2,000 files | 20 s | 37 to 62 | **87 to 411** | Keeps up; all 400,745 files verified at both sites |
| 40,000 files/s: the 13 datasets that share one half | 2 of 12 s | 30 to 256 | **74 to 453** | |
| The dataset with the other half, which reached 17,300 and 19,600 files/s | | 236 and 1,103 | **594 and 1,719** | Falls behind; North copies 6,400 files/s of one dataset |

The target of 50 ms is missed. At 20,000 files/s the median event loop is 32% busy, and a close takes twice as long as
one alone: it needs three round trips and two syncs, and waits for the slowest of 14 and then of 5 servers. At 20,000 files/s in one dataset its
leader's event loop is 83 to 97% busy, so that is the limit of one dataset on these processors.

| Silent power loss at 40,000 files/s | Longest stall |
|---|---|
| The busy dataset's leader | 0.57 s |
| The same; all 790,436 files were then read back without it | 0.80 s |
| The etcd leader, in the first second of the load | 0.71 s |

### Growth

One site with `failure_timeout` 2 s. A server has one core, or two if it hosts an etcd member, and 26 devices. For every 20
servers, one 4-core client writes files of 2 KiB into 7 datasets. Runs last 12 s, and no write failed.

| Servers | 40 | 160 | 500 |
|---|---|---|---|
| Files/s per server with 128 writers per dataset, two runs | 958, 841 | 884, 889 | 762, 736 |
| Mean, against 40 servers | | −1% | −17% |
| **At 500 files/s per server:** achieved | 497 | 495 | 496 |
| Close p50 and p99 of the median client, ms | 62, 167 | 58, 199 | 75, 226 |
| Longest stall, s | 0.3 | 0.3 | 3.5 |
| Event loop busy: median server, busiest server | 16%, 34% | 15%, 33% | 14%, 36% |
| Manager's event loop, with its own storage work | 7% | 30% | 18% |
| Busiest etcd member, of one core | 3% | 3% | 3% |
| Sockets: median server, manager | 96, 98 | 338, 345 | 823, 1,033 |
| Heartbeats/s: to the manager, between shard hosts in the whole site | 160, 397 | 636, 1,595 | 2,065, 2,562 |
| Cluster map | 22 kB | 88 kB | 274 kB |
| Resident memory: median server, manager, largest etcd member, MB | 65, 64, 68 | 71, 103, 122 | 81, 203, 295 |

![CPU use of the servers, the manager and etcd at 40, 160 and 500 servers](growth.svg)

Heartbeats between shard hosts are four times as frequent at the default `failure_timeout`. In this network, the first
packet to a peer after 30 s of silence can take seconds, which affects only these three runs and the largest most.

These runs predate the [rules for large sites](starting-500-servers.md#sites-of-more-than-64-servers). With those rules and the default
`failure_timeout` of 500 ms, 500 servers were started once on 260 machines, at commit `792cc2d`. Nearly all shared one core with a second server.

| Figure | Result |
|---|---|
| Until all servers are up and all shards available | 38 s, under one manager |
| Meanwhile | 120 servers were marked down, although they were running, and were back within 12 s |
| 5 s of 2 KiB files from one client, with read-back | 47,472 files and no error; longest stall 0.49 s |

### Large namespace

40 two-core servers hold 100 million files of 100 B: 10 million in one dataset, and the others in 11,000 datasets.
`bench namespace` runs on the large dataset, and earlier on its first 10,000 files in the otherwise empty site.

| | Empty site | 100 million files |
|---|---|---|
| Close p50; p99, ms | 13.8 to 14.0; 26 to 27 | 14.6 to 15.5; 46 to 59 |
| `stat` p50; p99, ms | 5.1; 7 to 11 | 5.9 to 6.4; 12 to 18 |
| Page of 1,000 entries p50; p99, ms | 8.1 to 8.2; 10 to 18 | 9.9 to 11.4; 18 to 22 |
| Takeover from a paused leader, s | 0.56, 0.58 | 0.58, 0.60, 0.90 |
| Restart with an empty page cache, until the server is up, s | 0.9 | 1.3 to **2.1** in five trials; see below |
| Metadata for each file and replica | | 222 B |
| Resident memory of a server | | 0.72 to 0.79 GB |

Each p99 is of about 100 samples, and the request ids of the load were still expiring in the right column. Two
further restarts took 9.0 and 26.5 s, because that build had no [bound on a follower's batches](shard-log-takeover.md#failure-detection).
With the bound, restarts have been measured only on six servers with 11.7 million files, where three took 1.0 to 1.7 s ([journal](large-namespace.md)).

A full server has 1.2 million chunks. 15 four-core servers with devices in memory hold 1.29 million segments of one small
file each. One of them, with 1.26 million chunks, is killed and restarted twice:

| Step | Result |
|---|---|
| From the server being marked down until the manager has all its segments | **7.3 and 7.9 s**, bound by the manager's CPU; 290 MB |
| The server reads its device journals, and then serves | 8.8 and 9.6 s |
| It compares its chunks with the shards, and then counts as protection | A further 13 and 15 s |
| Its resident memory afterwards | 0.99 GB |

The first row predates a faster device lookup in the manager, and was not measured again. Repair does not wait for that step: chunks that are reported damaged are listed first. Segments that the manager
already has are [re-sorted](#rebuild-at-full-size) within a second of a further failure.

## Mount

On one AMD EPYC virtual machine with 32 cores, with local clusters on tmpfs and default mount options.

[Against version 0.1.0](#against-version-010) has the rates of one stream, and [the journal](mount-speed.md) their limits.

**A large directory.** Python's `os.scandir` lists 3 million files in 15 s, and with `stat` of each in 94 s, in 69 MB of resident memory (one run, six servers at 3+3, load average about 80). `make bench BENCH_ARGUMENTS=listing` does the same for a million.

**Failures.** A beamtime at 45 MB/s through one mount, one run each at a load average of 43 to 64. No run had an error or a violation, and each kept its whole schedule.

| Command | Faults | Longest stall |
|---|---|---|
| `tools/measure_rebuild.py DIR --mount --chunks-per-disk 40 --duration 90` | A disk, a second disk and a server of a campus site | 178 ms |
| `tools/measure_stalls.py DIR --mount` | A shard leader, the manager or the etcd leader is killed | 228 to 415 ms |
| | Paused | 526 to 1,147 ms |
| | Cut off | 618 to 903 ms |

## Rebuild at full size

These figures come from a model in virtual time that runs the real placement, repair scheduler and disk scheduler, but not the
network. It has 960 disks of 16 TB, 80% full, at 10+4, with 8 ms seeks and 200 MB/s. Client reads take 30% of each disk's
time, and detection takes 2 s. Flash starts empty; ingest holds 45 GB/s until the watermark, and then follows the drain.

```sh
ninja -C build/release rebuild_benchmark
build/release/bin/rebuild_benchmark --failed-disks 2 --failed-servers 1    # One run
python3 tools/rebuild_table.py OUTPUT_DIRECTORY                            # Both tables and the plot; about 2 CPU hours
```

| Failure | Target | Seeds 1 to 3 | Result |
|---|---|---|---|
| One disk: full protection | 30 min | 46 min; 27 min with `--no-drain` | **Missed** during a burst |
| Two disks: no segment misses 2 chunks | 60 s | 51 to 53 s | Met |
| Three disks: none misses 3 | 10 s | 7.6 to 8.0 s | Met |
| A server and two disks: none misses 3 | 30 s | 18 to 19 s | Met |
| Busiest disk's repair reads over the mean | 1.05 | 1.043 to 1.050 | Met |
| Client read p99, one disk | 1.25x | 45 ms against 43 ms | Met |

No scheduler that keeps the drain rate can rebuild one disk in less than 32 minutes, and a piggyback code saves only 4% to 6%;
see [the journal](one-disk-rebuild-time.md).

With [racks](../docs/sizing.md#hosts-and-racks), the current code takes at most 3% longer for each segment on 8 racks, and twice as long for one disk on 7 (`--racks N`, one seed).
Losing one of 8 racks and two disks stalls clients for 0.46 to 1.84 s (`RackLossTest`, virtual time). The model leaves out the idle time of
[suspended repairs](repair-overtaking.md), which lengthened a rebuild on slow modelled disks by at least 15%.

![Rebuild times of the four designs under the default disk model, on a logarithmic axis](../docs/rebuild.svg)

The conventional policy repairs in arrival order from fixed sources. It also serves the two other layouts. In the default disk model,
drain is capped at 41 MB/s; in the pessimistic one, 41 MB/s of writes take all of a disk's time. Seed 1.

| Default disk model | Margin order | Conventional | 200 groups a disk | RAID groups |
|---|---|---|---|---|
| One disk: full protection | 46 min | 62 min | 2.4 h | ≈ 64 h |
| Two disks: none misses 2 | 51 s | ≈ 2.1 h | ≈ 3.3 h | ≈ 125 h |
| Three disks: none misses 3 | 8.0 s | ≈ 3.1 h | ≈ 4.3 h | ≈ 188 h |
| Four disks: none misses 4 | 7.0 s | ≈ 4.1 h | ≈ 5.4 h | ≈ 250 h |
| A server and two disks: none misses 3 | 18.4 s | ≈ 2.8 h | ≈ 4.4 h | ≈ 188 h |
| Busiest disk's reads over the mean | 1.04 | 1.11 | 3.53 | 93.60 |
| Client read p99, one disk | 1.05x | 1.02x | 1.00x | 1.02x |
| Cost: one disk | 99%, 0.49 TB, 842 s | 100%, 0.36 TB, 846 s | 100%, 0.19 TB, 850 s | 100%, 0.45 TB, 851 s |
| Cost: two disks | 91%, 0.13 TB, 842 s | 100%, 0.72 TB, 845 s | 100%, 0.55 TB, 847 s | 100%, 0.83 TB, 850 s |
| Cost: three disks | 87%, 0.02 TB, 847 s | 100%, 1.09 TB, 843 s | 100%, 0.89 TB, 845 s | 100%, 1.22 TB, 848 s |
| Cost: four disks | 83%, 0.02 TB, 845 s | 100%, 1.46 TB, 842 s | 100%, 1.34 TB, 843 s | 100%, 1.59 TB, 847 s |
| Cost: a server and two disks | 72%, 0.13 TB, 809 s | 100%, 0.97 TB, 811 s | 100%, 0.69 TB, 813 s | 100%, 1.14 TB, 816 s |
| Annual probability of loss | 2e-20 | 7e-13 | 3e-13 | 3e-09 |
| Loss if five disks fail at once | 1e-03 | 1e-03 | 4e-06 | 2e-08 |

| Pessimistic disk model | Margin order | Conventional | 200 groups a disk | RAID groups |
|---|---|---|---|---|
| One disk: full protection | 2.2 h | 2.6 h | 5.0 h | ≈ 129 h |
| Two disks: none misses 2 | 82 s | ≈ 5.3 h | ≈ 6.6 h | ≈ 250 h |
| Three disks: none misses 3 | 12.3 s | ≈ 7.9 h | ≈ 8.9 h | ≈ 376 h |
| Four disks: none misses 4 | 12.0 s | ≈ 11 h | ≈ 12 h | ≈ 501 h |
| A server and two disks: none misses 3 | 26 s | ≈ 7.0 h | ≈ 8.6 h | ≈ 376 h |
| Busiest disk's reads over the mean | 1.06 | 1.11 | 3.53 | 93.60 |
| Client read p99, one disk | 1.18x | 1.16x | 1.09x | 1.18x |
| Cost: one disk | 76%, 38 TB, 479 s | 80%, 38 TB, 490 s | 89%, 39 TB, 510 s | 78%, 38 TB, 567 s |
| Cost: two disks | 60%, 0.63 TB, 543 s | 79%, 77 TB, 489 s | 82%, 83 TB, 493 s | 78%, 74 TB, 566 s |
| Cost: three disks | 47%, 0.11 TB, 563 s | 79%, 115 TB, 489 s | 80%, 122 TB, 489 s | 78%, 111 TB, 566 s |
| Cost: four disks | 49%, 0.10 TB, 563 s | 79%, 154 TB, 489 s | 79%, 167 TB, 488 s | 78%, 148 TB, 565 s |
| Cost: a server and two disks | 44%, 0.25 TB, 547 s | 79%, 101 TB, 483 s | 82%, 105 TB, 485 s | 78%, 111 TB, 555 s |
| Annual probability of loss | 2e-19 | 3e-11 | 6e-12 | 5e-08 |
| Loss if five disks fail at once | 1e-03 | 1e-03 | 4e-06 | 2e-08 |

| Entry | Meaning |
|---|---|
| ≈ | Extrapolated linearly from 30 minutes, or from 5 hours for one disk. This favours the placement groups |
| Cost | Until the row's condition holds: the drain rate of the disks that take part; the user data that stays on flash or is throttled as a result; and the time until a burst reaches the watermark, which is 853 s without a failure, or 569 s in the pessimistic model |
| Annual probability of loss | An order of magnitude, for independent failures of 2% of the disks a year. It leaves out lost servers, latent errors and common causes, which dominate at such values |
| Five disks at once | The cost of declustering: more sets of five disks share a stripe |

The model was compared with a [campus run](#the-campus-run) at commit `83b16c2`, at that run's scale, without fitting any parameter to the times:
`--chunk-bytes 406000 --rate-scale 0.001 --client-load 0.013`, seeds 1 to 5.

| Rebuild | Further options | Model | Campus run |
|---|---|---|---|
| One disk, 77 chunks | `--chunks-per-disk 77` | 10 to 12 s; busiest disk 3.1 to 4.1 times the mean | 21 s, and 16 s for all but two chunks; 4.1 times |
| 53 segments that miss two chunks | `--chunks-per-disk 160 --failed-servers 1` | 10 to 14 s | 18 s, with a change of manager |
| A server, 4,646 chunks | `--chunks-per-disk 4646 --limit-seconds 76` | 28 chunks/s, all read from disks | 35 chunks/s; about 40% was read from flash |

The model is therefore good to about a factor of two, and optimistic for short rebuilds. It leaves out scrub, journal writes and RPCs.
The targets that it meets by less than that factor are not established for real hardware. Both sides use modelled disks.

The manager re-sorts 3.3 million degraded segments in 0.35 to 0.41 s on one x86-64 core (`--sort`; 1.4 s
on an oversubscribed machine), in slices that do not block its event loop.

## Admission

These rows come from the real manager, heartbeats and gates above a model of the tiers, in virtual time:
`manager_test --gtest_filter='*Admission*:*Campus*' --gtest_output=json`. Files have 2 MB.

| Load | Freed at | Admitted, lowest to highest window | Also |
|---|---|---|---|
| 14 uneven beamlines offer 45 MB/s; 2.4 GB flash | 28 MB/s | 26.8 to 30.0 MB/s in 10 s | No file of the six smallest beamlines is delayed |
| The same with 24 GB flash | 28 MB/s | 24.6 to 30.6 MB/s in 10 s | Unpaced beamlines arrive at random |
| 48 writers on 16 shards beside 1 writer | 28 MB/s | 26.8 to 28.8 MB/s in 10 s | Both beamlines get the same rate; the first stalls for 0.49 s at most |
| 56 writers offer 10 GB/s; 1 GB flash | 4 GB/s | 3.97 to 4.11 GB/s in 1 s | The fullest server peaks at 97% |
| 56 writers offer 2.8 GB/s; 0.6 GB flash | 3 MB/s | 2.9 to 3.0 MB/s in 30 s | No refusal |
| 8 writers; 1 GB backlog limit | 25 MB/s | 24.8 to 25.4 MB/s in 10 s | |

[Burst](#burst) has the burst on real processes. When writers fill flash or the backlog within a second, the current code stalls them for 0.52 to
0.64 s at most (`SuddenFillTest`: 16 simulated servers, 16 or 56 writers, virtual time).

On 16 real servers with `--flash-size 32MiB`, no drain limit and `bench ingest --writers 224 --datasets 56`, flash holds about a quarter of
a second of ingest. Writers are throttled to the drain's 2.1 GB/s, with no error and a longest stall of 0.22 s.

## Chunk store

```
ninja -C build/release append_benchmark
build/release/bin/append_benchmark DIRECTORY --benchmark_repetitions=3
```

The benchmark runs one device on one event loop, without RPC, with checksums and syncs. These are the ranges of three runs on a shared 32-core AMD EPYC virtual machine with a load average of about 24. Drain copies within one file, one slice at a time.

| Work | tmpfs | ext4 on a virtual disk, O_DIRECT |
|---|---|---|
| 210 KB appends, 64 writers, new space | 2.97 to 5.08 GB/s | 1.20 to 1.46 GB/s |
| The same, reused space | 2.26 to 3.02 GB/s | 0.59 to 1.60 GB/s |
| 205-byte appends, 64 writers, new space | 276,000 to 296,000/s | 23,000 to 29,000/s |
| 205-byte appends, one writer, new space | 153,000 to 177,000/s | 1,600 to 1,700/s |
| Drain | 0.80 to 0.95 GB/s | 0.28 to 0.30 GB/s |

## Shard log

On a 32-core AMD EPYC virtual machine that other work kept at a load average of 70 to 140. The commit rates are the range of three runs.

| Measurement | Result | Command |
|---|---|---|
| One shard, 300-byte commands, 64 clients, tmpfs | 63,000 to 68,000 commits/s, p99 12 to 16 ms | `ninja -C build/release commit_benchmark && TMPDIR=/dev/shm build/release/bin/commit_benchmark` |
| The same with 1,024 clients | 72,000 to 103,000 commits/s, p99 34 to 50 ms | The same |
| Longest stall in virtual time, over eight kinds of fault | 660 ms; 720 ms if etcd is also silent for 500 ms | `shardlog_test --gtest_filter='Faults*' --gtest_output=xml` |

[Stalls](#stalls) has the stalls of real processes.

## Metadata

One replica on RocksDB with 256 MiB of memory, without the log and the network; all files are in one directory. Rates are per CPU second of the applying thread, so they exclude compaction threads, and the run ends before any request id expires. One run on a shared 32-core AMD EPYC virtual machine under other load, with the store in memory:

```sh
ninja -C build/release metadata_benchmark && TMPDIR=/dev/shm build/release/bin/metadata_benchmark
```

| Files in the directory | Closes/s, 16 per command | Closes/s, 1 per command | Random lookup | Listing, entries/s |
|---|---|---|---|---|
| 100,000 | 72,000 | 16,000 | 8 µs | 1.8 million |
| 1 million | 91,000 | 23,000 | 10 µs | 2.1 million |
| 10 million | 55,000 | 22,000 | 17 µs | 1.9 million |

Clients batch concurrent closes, so a busy shard receives several per command.

## Simulator

Seeds 1 to 20,000 (`paldera_simulator --seed 1 --count 20000`) pass at commit `d6ecb60`. At `3bd6565`, where they pass too, they contain 25 million closes and 190,000 faults; 9,958 have two sites, and 2,491 of those lose the primary.
