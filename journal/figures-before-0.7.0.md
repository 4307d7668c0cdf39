# Figures before version 0.7.0

The tables of the manual of version 0.6.0, with the targets of that time. [Performance](../docs/performance.md) has the current figures.

The first table has version 0.5.0. All other figures are of version 0.2.0. Those with a range are the median and range of three runs that alternated with the other version, on a virtual machine (AMD EPYC, 32 cores, 125 GiB) that ran nothing else.
Each run has a new site of 16 servers at 10+4, with default settings and devices in memory, and verifies its files. Clients and servers share the cores. Programs are in `tools/`.
The journal has [every run](final-comparison.md), and [earlier measurements](earlier-measurements.md), which include Ceph, cold reads, memory under overload and an hour of faults.

## Cost of the fixes

What the fixes of versions 0.3.0 to 0.5.0 cost together, in GB/s unless a row names a unit. The changelog lists [the added work](../CHANGELOG.md#costs); its shares were not profiled.
The ranges of the two versions overlap except for `put`, which now reads a source in memory twice, `get` and the mount. The journal has [every run](cost-of-fixes.md).
The 0.5.0 figures still hold for version 0.6.0 in the two workloads that were measured again: ingest reaches 7.59 (7.54 to 7.67), and the mount writes at 1.14 (1.12 to 1.15) and reads at 1.09 (1.06 to 1.13).

| Work | Command | 0.2.0 | 0.5.0 | Change |
|---|---|---|---|---|
| 2 MiB files, while flash has room | `benchmark.py --scale 0.77 ingest` | 7.63 (7.59 to 7.84) | 7.38 (7.38 to 7.79) | -3% |
| Sustained | `benchmark.py --scale 0.77 sustained` | 4.74 (4.55 to 4.96) | 4.78 (4.52 to 4.88) | +1% |
| One file through the library | `benchmark.py one-file` | 7.34 (6.99 to 7.42) | 7.24 (7.09 to 7.25) | -1% |
| `put` from tmpfs, which now misses its target of 5 | | 5.83 (5.03 to 6.40) | 2.93 (2.92 to 2.99) | -50% |
| `get` to `/dev/null` | | 5.76 (5.46 to 5.82) | 8.01 (7.38 to 8.03) | +39% |
| One file through the mount | `measure_mount.py stream` | 1.84 (1.77 to 1.87) | 1.14 (1.09 to 1.19) | -38% |
| Reading it | | 1.42 (1.41 to 1.47) | 1.09 (1.06 to 1.16) | -23% |
| Closes in one dataset, 1,000/s | `measure_one_dataset.py closes --files 150000` | 58.2 (55.9 to 59.1) | 51.3 (47.7 to 57.3) | -12% |

## Against version 0.1.0

`benchmark.py WORKLOAD`, in GB/s unless a row names a unit. Other tenants of the host disturbed one run of the current version, which gave the low ends of the first five rows.
In the same rounds, MinIO (one process, 12 drives at 9+3) wrote 2 MiB files at 3.67 (3.67 to 3.82) and read them at 8.64 (8.53 to 9.00). A bare pipeline, which only checksums,
encodes, sends and writes durably, reached 9.05 (8.21 to 9.08). [The journal](bulk-path-cpu.md) has the profiles.

| Work | Workload | 0.1.0 | 0.2.0 | Target | Bottleneck |
|---|---|---|---|---|---|
| 2 MiB files from 56 writers, while flash has room | `--scale 0.77 ingest` | 6.79 (6.76 to 7.04) | 7.65 (5.76 to 7.74) | 95% of the bare pipeline. Missed: 84% | CPU: kernel copies and checksums |
| Reading them | | 8.11 (4.93 to 8.18) | 8.46 (7.34 to 8.99) | 2x MinIO. Missed: 0.98x | The same, beside the deferred drain |
| Again, with a server down | | 8.17 (7.84 to 8.23) | 9.02 (7.97 to 9.08) | | |
| Sustained, with 128 MiB flash devices | `--scale 0.77 sustained` | 4.54 (4.49 to 4.57) | 4.82 (3.86 to 4.88) | 2x MinIO. Missed: 1.3x | CPU: drain takes over a third |
| Sustained on five servers at 2+3 | `--scale 0.77 five-servers` | 1.99 (1.96 to 2.05) | 2.48 (2.20 to 2.59) | 1.6x 0.1.0. Missed: 1.25x | CPU: about 25 cores are busy |
| Its CPU s/GB | | 7.1 (6.9 to 7.3) | 9.9 (9.7 to 10.3) | **Higher** | Probably the crossings between loops |
| Beamtime mix with readers | `beamtime` | 3.96 (3.86 to 4.03) | 4.68 (4.43 to 4.74) | 2x MinIO. Missed: 1.3x | CPU, shared with the readers |
| S3 PUT | The load of `s3`, from the generator used for MinIO | 4.87 (4.84 to 5.06) | 5.16 (5.03 to 5.26) | 2x MinIO. Missed: 1.4x | The native write, and one more TCP hop |
| S3 GET | | 6.48 (6.26 to 6.51) | 6.50 (6.44 to 6.71) | 1.5x MinIO. Missed: 0.75x | Two TCP hops against MinIO's one |
| Replication without a WAN limit | `replication` | 1.70 (1.60 to 1.77) | 1.73 (1.64 to 1.77) | 70% of sustained. Missed: 36% | Both sites and the WAN emulator share the cores |
| Files of 2 KiB in 14 datasets, 1,000/s | `small-files` | 97 (96 to 108) | 124 (119 to 133) | | |
| Reading them, 1,000/s | | 30.1 (27.2 to 31.6) | 31.6 (29.3 to 32.2) | | |
| An idle site, cores | `idle` | 0.47 (0.44 to 0.49) | 0.46 (0.37 to 0.47) | | |
| One writer that generates four files of 2 GB | `one-writer` | 1.62 (1.49 to 1.63) | 4.81 (4.55 to 5.06) | | |
| Reading and comparing them | | 3.09 (3.05 to 3.15) | 5.39 (5.33 to 5.63) | | |
| One file of 6 GB through the library | `one-file` | | 7.01 (6.70 to 7.17) | 5, and 55% of the bare pipeline. Met: 77% | |
| Reading it at once | | | 6.13 (6.05 to 6.33) | 8. Missed | Its drain: 10.0 with drain nearly stopped |
| `put` | | | 5.86 (5.84 to 6.13) | 5. Met | |
| `get` | | | 5.43 (5.25 to 5.50) | | |
| One file through the C example | `measure_c_library.py` | | 4.50 (4.32 to 4.57) | The C++ library's 6.2 in those runs. Missed | The caller's thread copies each byte: half of its samples |
| Reading it | | | 4.55 (4.49 to 4.56) | The C++ library's 6.5. Missed | Probably the copy into the caller's buffer |

## One server at the full mix

`measure_one_server.py --cores N --duration 10` loads one server on loop devices, with io_uring and O_DIRECT. For each byte of cells that it appends, it drains five eighths and serves a byte
to replication over TLS, analysis and a rebuild. It is also a replica of 5,000 closes/s. The campus needs 1.6 GB/s of cells.

| Server | GB/s of cells | Busy cores; kernel's for emulating devices | Target | Bottleneck |
|---|---|---|---|---|
| 8 cores | 2.51 (2.47 to 2.65) | 6.6; 2.7 | 3.2. Missed | The busiest loops are 84 to 90% busy; [TCP, TLS and checksums](io-loops.md) lead the profile |
| 4 cores | 1.68 (1.56 to 1.68) | 3.7; 1.5 | 1.6. Met in two runs | All cores |
| `--io-loops 1`, for 5 s | 0.71 (0.71 to 0.75) | 1.7; 0.7 | | Its I/O loop |
| `--io-loops 4`, for 5 s | 2.03 (2.00 to 2.10) | 5.2; 2.1 | 3x one loop. Missed: 2.9x | Its I/O loops |

## One dataset

`measure_one_dataset.py ARGUMENTS`, with files of 2 KiB. A dataset has one leader at each site, whose thread bounds these rates ([journal](one-dataset.md)).

| Work | Arguments | 0.1.0 | 0.2.0 | Target |
|---|---|---|---|---|
| Closes, 1,000/s | `closes --files 150000` | 40 (38 to 48) | 54 (48 to 59) | 50 on [separate hosts](#separate-hosts) |
| Reading them, 1,000/s | | 18.3 (17.9 to 19.5) | 16.4 (14.9 to 16.5) | **Slower**: reads of the metadata store are verified |
| Close p99 at 20,000 files/s, ms | `closes --files 100000 --files-per-second 20000` | 45 (33 to 51) | 54 (35 to 58) | 50. Met in one run |
| Replication, 1,000 files/s | `replication --files 60000` | 12.3 (11.7 to 12.9) | 39.9 (37.6 to 40.9) | 40. Met in one run |
| Close p99 at 5,000 files/s with 1,000 followers, ms | `followers` | 18 (17 to 20) | 13 (13 to 15) | Within 20% of the p99 without them. Undecided: that round includes the client's start, and has 42 |

With 56 writers of 2 MiB files (`paldera bench ingest --datasets N --max-bytes 14GB`, not read back), one dataset takes 6.3 GB/s (5.7 to 7.2) and 14 take 6.9 (6.8 to 8.0).
That is 0.90 (0.83 to 0.91) of their rate, against 0.70 in version 0.1.0. The target of 0.95 is missed; the remainder has not been traced.

## Mount

`measure_mount.py WORKLOAD`, or `benchmark.py` where it says so. [The journal](mount-speed.md) has the profiles.

| Work | Workload | 0.1.0 | 0.2.0 | Target | Bottleneck |
|---|---|---|---|---|---|
| One file of 2 GB, GB/s | `stream` | 1.36 (1.34 to 1.45) | 1.89 (1.89 to 1.90) | 3. Missed | A `write` waits for each request of 1 MiB, and for its copy |
| Reading it, GB/s | | 1.39 (1.36 to 1.39) | 1.41 (1.39 to 1.43) | 4. Missed | The reader's thread fills the page cache |
| h5py direct chunk writes, GB/s | `hdf5` | 1.11 (1.04 to 1.11) | 1.86 (1.81 to 1.94) | 3. Missed | The kernel's copy and two thread switches for each request |
| 2 MiB files, one mount, GB/s | `benchmark.py --scale 0.4 one-mount` | 3.24 (3.08 to 3.38) | 3.56 (3.48 to 3.57) | 4. Missed | The same |
| Four mounts, GB/s | `benchmark.py --scale 0.6 mount` | 4.46 (4.01 to 4.60) | 4.44 (4.28 to 4.53) | 2x MinIO. Missed: 1.2x | The same, on shared cores |
| `tar x` of 5,000 files, s | `tar` | 16.5 (15.1 to 16.9) | 13.9 (13.8 to 14.4) | 4x faster. Missed | Three round trips and two syncs in series for each file |
| A close, ms | `close` | 2.0 (1.9 to 2.1) | 1.6 (1.3 to 1.7) | | |
| With 8,000 other descriptors on the mount | | 41 (34 to 41) | 1.7 (1.5 to 1.8) | Flat. Met | |
| With 8,000 elsewhere | | 33 (32 to 33) | 32 (30 to 37) | Flat. Missed | The [search for other holders](last-close-detection.md#many-descriptors) must check each of them |
| 7 MB of random overwrites: longest `pwrite`, s | `overwrites` | 5.0 (4.6 to 5.1) | 0.22 (0.21 to 0.24) | Even backpressure. Met | |
| Their stored MB | | 3,920 (3,919 to 3,972) | 365 (365 to 366) | A tenth. Met | |

### Staging workflows

`measure_workflows.py` times programs in a [staging dataset](../docs/staging.md) and on a local disk, which does not sync at a close. These are medians of three runs at a load average of 120 to 230.
Each path operation costs a round trip, and each close a sync ([journal](staged-files-in-the-mount.md#time-beside-a-local-disk)).

| Workflow | Time over the local disk's |
|---|---|
| Zarr 3 with xarray, joblib, tifffile | 1.3 to 1.7 |
| nexusformat, Zarr 2 with xarray, h5py in mode `a` | 2.3 to 3.1 |
| git; `rsync -aP`; `cp -a`; `tar x`, each with 200 files | 4.4; 11; 39; 50 |
| 200 times `>>` | 290, or 10 ms each |

## Latency and rebuild

`benchmark.py WORKLOAD`. Paced ingest offers 3.7 GB/s of 2 MiB files, and latency counts from the time that a file was due. A rebuild follows the loss of all devices of one server, and includes detection.

| Work | Workload | 0.1.0 | 0.2.0 | Target | Bottleneck |
|---|---|---|---|---|---|
| Close p99 of paced ingest, ms | `--scale 0.6 latency` | 67 (62 to 69) | 54 (44 to 55) | A fifth of MinIO's 137 in a closed loop. Missed: 0.39 | Probably the client's start, in a run of 4 s |
| Close p99 before a rebuild, ms | `--scale 0.77 paced` | 75 (71 to 88) | 80 (80 to 81) | | |
| During it, ms | | 248 (203 to 269) | 197 (179 to 277) | 1.3x. Missed: 2.5x | The failure seals all open segments, and the client is new |
| That rebuild of 0.9 GB, s | | 5.6 (5.5 to 5.9) | 5.3 (5.3 to 6.2) | | Paced in favour of ingest |
| An idle rebuild of 1.15 GB, s | `rebuild` | 1.98 (1.72 to 2.48) | 1.95 (1.91 to 2.13) | 4x Ceph, which took 4.6 s in earlier runs. Missed: 2.3x | Ten bytes are read for each one rebuilt |

## Stalls

`measure_stalls.py DIRECTORY` caps drain and the WAN at 28 MB/s and offers 80% of that to two sites of 16 servers, with readers, so the CPUs are not at 80%.
Each figure is one run at a load average of 65 to 130. No write failed. [The journal](stalls-at-peak.md) has the simulated runs too.

| Case | Longest stall of any beamline, ms | Longest close, ms | Target for the stall, ms |
|---|---|---|---|
| 14; 200; 2,000 active datasets | 141; 85; 135 | 48; 84; 130 | 1,000 |
| Flash fills; the backlog fills | 914; 890 | 28,000; 30,500, of beamlines far above their share | 1,000 |
| Servers are paused in turn | 992, 945 | 992, 945 | 1,000 |
| Three servers run 10% of the time | 878, 1,102 | 1,396, 1,443 | 1,000. Missed once |
| A silent server that only holds chunks; 2.1% more bytes are sent | 85 | 102 | 100 |
| A site of 32 servers splits | 1,056 | 1,055 | 2,000 |
| One hot dataset through S3: its leader is killed; paused | 131, 170; 362 | 131, 622; 1,056 | 1,000. One kill cost 8% of the rate |
| The manager is killed while others are throttled; quiet beamlines have a p99 of 20 ms | 736 | | 1,000 |

## Separate hosts

Virtual machines whose network has a round trip of 2 ms and is tunnelled through their own cores. No run had a failed write or a wrong byte.
[Development](../docs/development.md#testing-on-separate-hosts) has the commands, and [the journal](racks-on-separate-hosts.md) the layouts and the builds, which precede the last changes.

| Site | Case | Result | Target |
|---|---|---|---|
| 2 x 40 servers in 8 racks, at 790 MB/s, which is 80% of their top rate | Two devices fail, then the manager's rack loses power | Stalls of 1.29 and 0.72 s | 2 s |
| 500 servers in 25 racks, at 200 MB/s | The manager's rack loses power | A stall of 1.02 s. The site had started in 36 s | 2 s |
| 40 servers, at 200 MB/s | A split in halves, six times | Stalls of 1.9 to 2.2 s, and once 4.1 s after it healed | 2 s. Missed: silent servers reach the map late |
| 18 servers, at 100 MB/s; close p99 of 59 to 187 ms | One has 200 ms of delay, 5% packet loss, or devices limited to 20 operations/s | 63 to 164 ms after the first 12 s, and up to 593 before | 1.5x. Met once it is detected |
| | Its devices are limited to 200 operations/s | 289 to 936 ms | 1.5x. Missed: it was not marked slow |
| 2 x 16 servers, one dataset of 2 KiB files | Closes; replication | 26,300 to 30,400 files/s; 21,600 | 50,000; 40,000. Missed |
| | Close p99 at 20,000 files/s | 77 to 186 ms | 50. Missed |
| The same in 14 datasets | Close p99 with 1,000 followers | Within 20% in five of six runs; the median rises by up to 2x | Within 20% |

These runs are of version 0.1.0:

| Run | Result |
|---|---|
| [The campus](earlier-measurements.md#the-campus-run), with rates divided by 1,000, for 30 minutes: flash overflows, three disks fail, a server loses power, and the WAN is cut | No stall above 1.14 s; all 31,125 files verified at both sites |
| [Five power losses of a whole site](earlier-measurements.md#power-loss-and-stalls) | None of 92,293 acknowledged files lost |
| [100 million files](earlier-measurements.md#large-namespace) on 40 servers | Median close 15 ms and `stat` 6 ms, against 14 and 5 when empty |

![Offered, admitted, drained and replicated rates and flash use in the campus run](../docs/burst.svg)

## Models of the full-size campus

Both run the real schedulers in virtual time, over 960 modelled disks with 8 ms seeks and 200 MB/s. Neither has a CPU cost.

`backlog_benchmark --seconds 30 OPTIONS` clears a backlog of 2 MB files from disk over links of 25 GB/s. The target is 22.5 GB/s.

| Options | GB/s |
|---|---|
| None: 2,000 datasets, and clients take 10% of each disk's time | 25.0 |
| `--datasets 1`, seeds 1 to 3; with files of 1 GB | 24.9 to 25.0; 24.8 |
| `--client-load 0.3` with 14 datasets, seeds 1 to 3; with 200 | 22.2 to 22.8, one of which misses; 22.8 |
| The same with 30 datasets | 20.0. Missed: read-ahead overflows the caches |

`rebuild_benchmark --failed-disks N --failed-servers N` has disks of 16 TB that are 80% full, 30% client load and a burst of 45 GB/s. It agreed with a real run
[to a factor of two](earlier-measurements.md#rebuild-at-full-size). These figures are of version 0.1.0's scheduler, with seeds 1 to 3. Eight racks add at most 3%, and the model
leaves out the idle time of [suspended repairs](repair-overtaking.md), which added at least 15% in one test.

| Failure | Result | Target | Repair in arrival order |
|---|---|---|---|
| One disk: full protection | 46 min; 27 with `--no-drain` | 30 min. Missed: [drain takes the disks' time](one-disk-rebuild-time.md) | 62 min |
| Two disks: no segment misses 2 chunks | 51 to 53 s | 60 s | About 2.1 h |
| Three disks: none misses 3 | 7.6 to 8.0 s | 10 s | About 3.1 h |
| A server and two disks: none misses 3 | 18 to 19 s | 30 s | About 2.8 h |

![Rebuild times of four designs, on a logarithmic axis](../docs/rebuild.svg)
