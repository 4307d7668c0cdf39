# The main job at full size

## The question

On one machine the servers share their cores, so it cannot show how they wait for each other. On 2 x 40 servers with 14 detector hosts:

1. How far are ingest, drain, replication and a rebuild from their limits, and what do the machines wait for?
2. What happens when a burst overflows flash, and during a rebuild that lasts about a minute? No earlier table stressed either.
3. How long is the longest stall at saturation, at the first files of 196 datasets, and when the rack of the manager and of etcd's leader is cut off?

The campus has this size, and stalls grew with the size of a site, so no smaller cluster answers.

## Method

Virtual machines with 2 ms between any two and 4 ms between the sites: two cores for each server, four for each detector host. Each site has 8 racks, 256 shards and 10+4. Their network is tunnelled through their own cores, and other tenants take up to 60% of single machines, so absolute rates are low and vary.

Release 0.6.0 (`efad41f`) and 0.7.0 with the speed work (`abea60b8`) alternated on the same machines, three runs each, with a new site for each run. Cells are medians with ranges, in seconds. No write failed, and every file was read back and compared at both sites.

| Load | Site | What runs |
|---|---|---|
| The main job | 960 disks, 8 MiB chunks, flash that does not fill | `bench beamtime`: 45 GB in 20,266 files of 2 to 64 MB, unpaced, with three followers for each beamline and site, and live readers. Beamline n has a share of 1/n. A disk fails after 6 s |
| 196 datasets | The same, afterwards | `bench ingest --datasets 14` on each host: 2 GB, unpaced, for at most 12 s |
| The rack | The same, afterwards | A beamtime of 1.1 GB/s for 14 s. etcd's leader is moved into the manager's rack, whose packets are dropped from 6 to 15 s |
| The burst | A second set of machines: flash for 15.3 GB of files, 160 disks limited to 10 MB/s | The main job with 60 GB and no fault |
| The rebuild | The same, afterwards | A beamtime of 0.5 GB/s for 80 s. After 16 s, all eight disks of two servers fail. One of 960 disks would hold only 66 MB |

Every machine sampled `/proc` once a second. The CPU shares count until 90% had finished a phase, on the detector hosts for "acknowledged", at North for "remote-safe", and else at the primary. "Computing" includes the kernel, and "tunnel" is sending.

**The load generator was corrected, in both versions.** It started hundreds of due files in one iteration of its loop, which was measured as a stall of up to 2.2 s at a first file. For these runs it starts one in each iteration, and writes its whole schedule however late. The largest beamlines ran on the hosts with the fastest network.

## The main job

**The limit is 27.4 s** for every phase: plain TCP with the job's flows, which are 1.4 times the data to the primary, 1 to North, 1.4 within North, and the reads. It is one run, and is set by beamline 1's host: 90% of the flows ended within 11.8 s. The slowest disk needs 4 s.

| Phase | Version | Half | 90% | Last | Tail | Request: median; p99 | Computing | Tunnel | Disk wait; busy | Steal | Idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Acknowledged | 0.6.0 | 7.9 (7.6–7.9) | 24.0 (17.3–30.5) | 41.6 (34.1–58.8) | 17.6 | 0.78; 2.18 | 16% | 21% | 0%; 0% | 13% | 50% |
| | 0.7.0 | 7.8 (7.7–7.9) | 26.3 (20.6–35.7) | 38.3 (34.1–42.9) | 13.6 | 0.82; 2.32 | 14% | 20% | 0%; 0% | 11% | 54% |
| Drained | 0.6.0 | 42.9 (37.3–59.5) | 42.9 (38.4–65.4) | 42.9 (38.4–65.4) | 0.0 | | 18% | 17% | 1%; 19% | 10% | 53% |
| | 0.7.0 | 41.9 (39.9–43.5) | 45.3 (41.9–48.5) | 45.3 (41.9–48.5) | 0.0 | | 18% | 18% | 1%; 17% | 9% | 53% |
| Remote-safe | 0.6.0 | 27.9 (21.7–29.0) | 44.7 (39.6–50.5) | 55.0 (54.8–59.1) | 14.4 | 7.84; 34.94 | 20% | 21% | 2%; 19% | 11% | 46% |
| | 0.7.0 | 17.0 (14.9–17.6) | 27.0 (24.9–36.1) | 38.6 (34.3–43.0) | 9.4 | 4.08; 18.05 | 27% | 31% | 2%; 22% | 10% | 31% |

Acknowledged: 1.17 (1.05–1.32) GB/s and 529 (472–593) files/s with 0.7.0; 1.08 (0.76–1.32) and 487 (344–594) with 0.6.0. The failed disk was rebuilt within about a second.

- **Why the last were last.** Beamline 1 has 31% of the bytes behind one host's tunnel. Its time differs more between runs than between the versions.
- **Replication no longer trails ingest.** The last file was remote-safe 0.1 to 0.3 s after its close, against 0.3 to 20.9 s with 0.6.0. That is the gain of [the larger windows](replication-on-loaded-servers.md), where each change has its own figure. The job takes 1.41 times the limit instead of 2.01. The target of 1.25 is missed, because ingest itself takes that long.
- **What the machines wait for.** Detector hosts wait for the slowest of a row's 14 servers: in a first run, the first row took 75 to 95% of a median file's time. Drain waits 5 s to seal idle segments.

## A burst that overflows flash

The disks take 1.14 GB/s of files, and flash may hold 12.2 GB. **The limits are 42 s** for the acknowledgements and **53 s** for drain. Plain TCP would need 36 s.

| Phase | Version | Half | 90% | Last | Tail | Request: median; p99 | Computing | Tunnel | Disk wait; busy | Steal | Idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Acknowledged | 0.6.0 | 22.5 (22.2–26.1) | 48.9 (47.9–50.1) | 72.6 (69.9–73.6) | 23.7 | 1.03; 4.21 | 10% | 13% | 0%; 0% | 10% | 67% |
| | 0.7.0 | 23.1 (23.0–24.4) | 49.4 (49.4–49.5) | 70.1 (67.3–73.3) | 20.6 | 1.12; 4.20 | 10% | 12% | 0%; 0% | 5% | 73% |
| Drained | 0.6.0 | 79.5 (72.7–80.5) | 79.5 (74.6–80.5) | 79.5 (74.6–80.5) | 0.0 | | 17% | 16% | 1%; 16% | 10% | 57% |
| | 0.7.0 | 76.1 (74.0–79.1) | 77.1 (74.0–79.1) | 77.1 (74.0–79.1) | 0.0 | | 18% | 17% | 1%; 16% | 8% | 57% |
| Remote-safe | 0.6.0 | 31.4 (23.4–41.8) | 65.6 (51.6–86.1) | 75.4 (74.6–97.8) | 11.7 | 4.65; 36.90 | 19% | 20% | 1%; 15% | 8% | 51% |
| | 0.7.0 | 37.3 (33.7–42.0) | 59.5 (56.7–62.3) | 71.8 (68.0–73.5) | 9.5 | 7.65; 34.52 | 23% | 25% | 1%; 18% | 8% | 42% |

Admission throttled for about 45 s and held flash near 80%, without a refusal. The tail is beamline 1 again: throttling gives it an equal share, so it is left alone with its own link while the disks idle. The median file became remote-safe later with 0.7.0, although the ranges of the phase overlap. That was not traced. North has the same disks, so larger windows cannot help here.

## A rebuild beside ingest

The limit is about **54 s**: by calculation 40 GB of reads and 5 GB of writes, on the 0.82 GB/s that drain leaves of the disks. Times count from the fault.

| Phase | Version | Half | 90% | Last | Tail | Request: median; p99 | Computing | Tunnel | Disk wait; busy | Steal | Idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Rebuilt | 0.6.0 | 72.8 (72.2–73.6) | 73.7 (73.2–75.6) | 73.7 (73.2–75.6) | 0.0 | | 17% | 17% | 1%; 12% | 7% | 59% |
| | 0.7.0 | 70.6 (68.1–71.0) | 71.6 (68.1–72.0) | 71.6 (68.1–72.0) | 0.0 | | 17% | 17% | 1%; 13% | 9% | 57% |

It is bound by the modelled disks, which the sampled disk figures do not include, and has almost no tail. The p99 of a file was 0.7, 0.7, 1.6 times that of the 12 s before the fault with 0.7.0, and 2.2, 1.1, 1.2 times with 0.6.0. The machines' noise is as large as the effect.

A server that has lost all its disks gets no new chunks, but keeps those in its flash, and status counts their segments as undrained until it has a disk again.

## Stalls

| Longest stall in each run, s | 0.6.0 | 0.7.0 |
|---|---|---|
| The main job: first files | 0.75, 0.82, 0.88 | 0.87, 0.59, 0.71 |
| Afterwards | 0.66, 0.96, 0.74 | 0.80, 0.87, 0.65 |
| The burst: first files | 2.25, 1.32, 1.08 | 1.23, 0.51, 0.55 |
| Afterwards, with throttling | 1.22, 0.64, 0.62 | 0.81, 0.55, 0.40 |
| The rebuild | 1.29, 0.91, 0.67 | 0.96, 0.55, 0.42 |
| The rack is cut off | 0.80, 2.22, 1.88 | 1.58, 1.34, 1.14 |
| One of 196 datasets at saturation: its first file | 3.87, 2.75, 2.23 | 5.42, 4.21, 2.71 |
| Afterwards | 4.54, 2.83, 2.07 | 3.22, 6.26, 4.49 |

**The target of 1 s holds for the main job, and is missed at one first file of a burst and in the two cases below.** The rack's median is lower with 0.7.0, and that of single datasets is higher. Three runs with this spread prove no gain from [the changes of the shard log](stalls-of-log-changes.md), which are [measured in virtual time](etcd-and-closes.md).

- **The rack.** In a first run, before those changes, the longest stall was 1.82 s. A new manager was elected after 1.2 s, and the map listed the whole rack as down after 2.3 s. The stalled files had begun after the cut, and waited for their first row. Detection, a takeover and a new segment remain in series.
- **Single datasets at saturation.** In the first three of these runs, the servers were about 80% busy, 9 to 12 of 40 were marked slow and 2 or 3 down, and most of the machines that lost the most time to other tenants were among them. Files that took over 2 s spent 60% of that in their commit, with either version. A commit needs all five chunks of its log, so one starved server holds a shard until its log has moved. No host as a whole stalled for over 1.4 s.

## What failed

- In a first set of machines, beamline 1 had a slow host, and plain TCP needed 44 s. Hence the ranking of the hosts.
- The first rebuild, of one server's disks, lasted only 40 s, and its read-back through the modelled disks was abandoned. The servers now restart without the model for it.
- A server of 0.6.0 [crashed](bug-sort-key-changes-with-the-clock.md) in the third cut of a rack. That run's files were read back without it.
- The tunnel takes as much CPU time as the store, so these runs cannot rank the costs for each byte.
