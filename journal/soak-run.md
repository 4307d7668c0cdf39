# The one-hour run

The question was whether memory, descriptors, logs and used space stay flat under faults, writes and deletions. [Earlier measurements](earlier-measurements.md#one-hour-of-faults) has the figures.

## Design

| Choice | Why |
|---|---|
| The promise check's load, faults and checks | A leak and a wrong answer are found by one run |
| Four servers of each site are never restarted | With random kills no server lives long enough to show a leak |
| 90% of a dataset is deleted at once, the rest later | Live data is level, and most segments are partly dead |
| Medians of the last two thirds, at the worst server | A rebuild makes single samples spike, and a mean over servers would hide a leak of the manager |
| Everything is deleted at the end | Added after the hour: a slow leak of space is lost in the noise of a trend, but not in an empty site |

## Runs

| Commit | Minutes | Operations | Fault rounds | Broken promises | Showed |
|---|---|---|---|---|---|
| 63912ff | 12 | 24,179 | 31 | 0 | Everything still rising: too short |
| 63912ff | 22 | 56,961 | 61 | 0 | Descriptors level. Without compaction, 6 times the live data on disk |
| 5e729d2 | 60 | 178,571 | 152 | 0 | 2.3 times the live data, of which 1.75 is the code. Resident memory fails the test |
| b3ccd03 | 14 | 55,006 | 61 | 0 | 7 segments stayed after everything was deleted |
| db8ec31 | 10 | 39,568 | 45 | 0 | With refused uploads aborted, both sites were empty 42 s after the deletion began |
| Before 81a1ece | 10 | 30,112 | 30 | 0 | Only to ask the allocator. Server memory fails again (64 to 126 MiB), as does etcd's, which is still warming up |
| Variant A, below | 60 | 180,568 | 155 | 0 | Passes, but servers creep from 90 to 98 MiB |
| Variant B | 60 | 175,553 | 155 | 0 | Passes: servers 56 to 61 MiB, mount 42 to 45 |
| b2395ec, variant C | 60 | 179,380 | 153 | 0 | Passes: servers 55 to 61 MiB, mount 48 to 54 |
| 792cc2d, variant C, seed 4 | 60 | 178,964 | 154 | 0 | Passes: servers 60 to 64 MiB, mount 60 to 68 |

The last four overlapped on one machine. gdb stopped some servers of variants A and B for a few seconds, to read the allocator.

## Three things that looked like leaks

**Descriptors** rose from 110 to 160 in twelve minutes. They were connections, opened on first use: about five in each direction for each peer, and more across the WAN. They level off.

**Memory** rose by 1 to 2 MiB a minute. Resident size cannot tell a leak from a cache, so the allocator was asked through gdb (`generic.current_allocated_bytes`). The bytes in use did grow, from 26 to 38 MiB in six minutes. The guess was RocksDB's 128 MiB, still filling. With `metadata_memory = "16MiB"` they stayed at 15 MiB for the hour.

Resident memory still rose in steps, probably at rebuilds, and never fell: the server does not make tcmalloc return free pages. One step of 26 MiB fell late enough to fail the 15% test. The threshold was left as it was, so the tool exits with 1 for that run. [Returning memory](#returning-memory) is the fix.

**Used space** at the primary drifted about 100 MiB above North's, within the threshold. After a deletion of everything, a dump of RocksDB showed who held the remaining segments: multipart uploads. The load completes an upload of other bytes over a stored name, gets 409, and did not abort it. Such an upload keeps its parts for 7 days, as documented. The hour had six of them, 120 MiB on disk. The load now aborts them.

Those uploads had outlived their dataset and their bucket, which `rm -r` removes without ending them.

## Returning memory

The guess was that tcmalloc keeps free pages. That was half of it. `MallocExtension_GetStats`, called through gdb, in MiB:

| Server | Resident | In use | Free pages | Thread caches | Transfer caches |
|---|---|---|---|---|---|
| Unchanged, north-00, minute 6 | 108 | 10 | 65 | 23 | 3 |
| Unchanged, primary-09, minute 6 | 72 | 12 | 15 | 38 | 1 |
| A, primary-00, minute 17 | 88 | 15 | 23 | 40 | 4 |
| A, primary-00, minute 47 | 97 | 15 | 12 | 48 | 16 |
| B, north-00 and primary-00, minute 36 | 48, 67 | 16, 15 | 8, 17 | 6, 21 | 12, 8 |

| Variant | What it does |
|---|---|
| A | The server's loop flushes its thread cache every 10 s, and releases the free pages that ten samples in a row have seen, 64 MiB at most. No huge pages for the heap. The same in each worker loop of a mount |
| B | A, and the gateway's loop does the same, and a pool worker flushes its cache after each call |
| C, kept | B, but a pool worker flushes at most every 100 ms. It was measured without the release in mounts, which was added again later |

A passed the test and was still wrong. `GetThreadCacheSize` on each thread showed 3 MiB on the loop, 6 MiB on the gateway's thread and 6 MiB on each of the four drain workers. A thread cache keeps the peak count of every size class, and only its own thread can empty it. That is also why the release is a task on each loop, not a background thread.

The heap had asked for huge pages. khugepaged makes a whole 2 MiB range resident again if one page of it is present (`max_ptes_none` is 511), while tcmalloc counts the rest as released and never releases it again (gperftools issues 1073 and 1494). This was taken from those reports and not reproduced. The server therefore advises `MADV_NOHUGEPAGE`, which also covers hosts that enable huge pages for all memory.

| Not built | Why |
|---|---|
| A higher `tcmalloc_release_rate` | It releases in proportion to frees: most under load, and nothing when idle |
| Releasing the released ranges again, through `MallocExtension::Ranges` | Another thread can allocate a range between the callback and the `madvise`, and would lose its data |
| Huge pages for the first 32 MiB of the heap | A fresh server's whole heap is 31 MiB under full ingest, so this would probably recover the cost below in a benchmark. A server that has run for a day need not have its buffers there |

After a burst of 2,000 writers on five servers (peak 110 to 136 MiB), alternating, the largest server had 56, 48 and 50 MiB for a minute before the change. With C it had 52, 42 and 40 MiB at first and 14, 16 and 13 MiB after a minute.

Servers still drift by about 1.5 MiB in 10 minutes, with a level heap. The transfer caches are the probable cause: they grew in the samples above, have a fixed number of slots, and no call empties them. No run was long enough to show where the drift ends.

### Cost

Old against new, alternating on an idle 32-core machine with the workloads of `tools/benchmark.py`; median and range.

| | A, 3 pairs | B, 4 pairs | C, 5 pairs |
|---|---|---|---|
| Ingest while flash has room, GB/s | 6.99 (6.23 to 7.13), 6.77 (6.61 to 6.92) | 6.62 (6.32 to 6.88), 6.94 (6.82 to 7.09) | |
| Sustained, GB/s | 4.75 (4.47 to 4.96), 4.79 (4.18 to 4.96) | 4.75 (4.60 to 5.02), 4.70 (4.42 to 4.80) | 4.50 (4.29 to 4.91), 4.36 (4.05 to 4.54) |
| Sustained, CPU s/GB | 5.44 (5.20 to 5.64), 5.31 (5.18 to 5.86) | 5.23 (5.12 to 5.46), 5.49 (5.37 to 5.68) | 5.58 (5.20 to 5.92), 5.79 (5.51 to 6.08) |
| Four mounts, GB/s | 4.50 (4.16 to 4.59), 4.26 (3.73 to 4.39) | 4.29 (4.19 to 4.61), 4.10 (3.92 to 4.27) | 4.05 (3.35 to 4.19), 3.87 (3.72 to 4.01) |
| 22 s paced at 1.2 GB/s, CPU s/GB | 6.02 (5.88 to 6.19), 6.02 (5.90 to 6.57) | | |
| Idle site, cores | 0.56 (0.49 to 0.56), 0.56 (0.55 to 0.63) | 0.57 (0.52 to 0.61), 0.63 (0.50 to 0.68) | 0.59 (0.54 to 0.62), 0.61 (0.53 to 0.65) |

The aim was no cost, and it is missed narrowly. The ranges overlap, but sustained CPU time is higher in 8 of 12 pairs, by 3% on average, and ingest through mounts is lower in 9 of 12, by 3% on average. The loss of huge pages is the probable cause; it was not measured alone.

C came from two wrong guesses about B's figures: that the flush after each call cost the CPU time, and that the mount's own heap cost its rate. C has the same losses. Without the release a mount again keeps its peak: 58 to 70 MiB and 44 to 54 MiB from minute 10 to minute 60, which passes the test by little. B's mounts stayed at about 30 and 45 MiB, so the mount should get the release too. It has it since 09f7abd. In one more hour (seed 3, load average 60 to 120), the two mounts' medians for each 10 minutes were 42, 35, 40, 43, 41, 44 MiB and 31, 27, 27, 35, 31, 36 MiB, and the servers were as before. That is lower, and it still drifts upward by a few MiB, like the servers. The cost was not measured again: B had this release, and C, without it, was no faster.

## What grows in RocksDB

Nearly all of the 5 MiB an hour was history that waited for a fixed 24 hours. That time is now the setting `history_retention`, which the leader puts into each command, and the run uses 1 minute. RocksDB then has about 1 MiB from minute 12 on, and the tool judges it. Keys of the primary, divided by the four replicas, in variant C:

| Table | Minute 17 | Minute 37 | Minute 52 | Bound |
|---|---|---|---|---|
| Request outcomes | 8,600 | 7,800 | 8,400 | 11 minutes |
| Earlier versions of names | 970 | 660 | 840 | `history_retention` |
| Events of the other datasets | 16,600 | 15,700 | 19,200 | Removal, purge and `history_retention` |
| Events of the one dataset that is never removed | 2,500 | 5,400 | 7,800 | None: three for each deleted file, 95 bytes each |
| Dataset records | 96 | 188 | 260 | None: one of 90 bytes for each name, and three events |

The last two rows stay. `follow --from 1` promises every event of a dataset, and a removed dataset's sequence numbers must continue (I8). [Compaction](compaction.md#events) has the options.

## Logs

etcd's and RocksDB's logs had size limits already, and the server's own goes to the systemd journal. The audit log had none, in the directory whose file system RocksDB and etcd need. The server now rotates it itself, because a logrotate file cannot know the configured `state_directory`, and the tarball has none. The price is that a key with a delete grant can push older records out of the 1 GiB; the server warns whenever it deletes a file.

## The tool

`tools/soak` runs the promise check's load and tolerated faults on 2 x 10 servers with 4+3 and the smallest `metadata_memory` and `history_retention`, and needs about 8 GB in `TMPDIR`. Nine files in ten are deleted before their dataset is finished, and the rest 24 datasets later, so the live data stays level. Four servers of each site are paused but never restarted, because a restart would hide a leak.

Every 10 s it samples memory, descriptors and threads of the servers, etcd and the mounts; the servers' heap in use; the sizes of RocksDB, etcd, the shard logs and the log files; and the used space. A metric leaks if its median in the last third of the run is 15% above that in the middle third, at any server, and by more than 1 MiB, 8 descriptors, 2 threads or 16 segments. The audit log may grow, because an hour does not reach its limit. At the end it deletes everything, and no segment or chunk may stay. The tool exits with 1 for a leak or a broken promise, and writes `samples.csv`, `soak.svg`, `history.json` and the logs. A run of less than about 30 minutes has not finished warming up.
