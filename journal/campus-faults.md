# The campus profile and faults on real processes

All runs were on one 32-core AMD EPYC virtual machine with devices on tmpfs. Other work shared it, so each figure has its
load average. [Earlier measurements](earlier-measurements.md) has the current figures and commands.

## Drain stopped at 22 MB/s

The first run of 2 x 40 servers held 45 MB/s, but its 960 disks drained 22 instead of 28 MB/s. The unit test of the cap
had passed, because it combined the scaled cap of 41 kB/s with the unscaled transfer rate of 200 MB/s. At the campus
profile's 200 kB/s, a chunk of 411 kB waited 10 s for its allowance and then took 2 s to transfer, and the allowance for
the next chunk began only after that.

| Cap | Drain, seconds 60 to 180 | Load average |
|---|---|---|
| An idle disk keeps 250 ms of allowance | 21.5 MB/s | 3 to 14 |
| It also keeps the latency of its previous write, up to the next write's own allowance | 23.8 MB/s | 21 to 75 |
| It keeps the time by which its last write ended behind the cap, up to one slice (chosen) | 27.8 MB/s | 109 to 120 |

The second row was a wrong guess: a chunk ends with a separate small write for its last page, whose small allowance
bounded the credit. The disk model was at fault in all three, not the drainer.

## Prefilling for a rebuild

A drained chunk stays on flash as a cache, and a lost disk copy is then drained again instead of decoded. The campus
profile's 43 GB of flash would cache a whole prefill of 200 chunks a disk, and the rebuild would never read a disk.
`tools/measure_rebuild.py` therefore prefills with 64 MiB flash devices and without the disk model, and attaches the rest
of the flash afterwards. In the first run, repair read 9.8 GB from disks to write 1.08 GB, so nine in ten sources were
disks. One 2 MB file per segment gives chunks of 200 kB and a prefill of 38 GB; full chunks would need 100 GB.

## Stalls

A cut-off needs a filter for the connections that a server opens, and the packet filter cannot match a process. Each
server therefore runs with its own group id, which marks its connections and those of its etcd member.

| Series, 16 servers | Longest stall of each run, ms | Load average |
|---|---|---|
| All servers in one scheduler autogroup | Kill 199, 1,636, 873; pause 620, **2,150**, 842; cut **4,132**, 1,093, **2,691** | 60 to 130 |
| One autogroup for each server (`setsid`), as `cluster up` does | Pause 950, 1,420, 766; cut 563, 531, 718 | 43 to 90 |
| Also, placement knows the shard log's suspects | Kill 107 to 351; pause 549 to 732; cut 540 to 640 (18 runs) | 78 to 140 |

Each triple is for a shard leader, the manager and the etcd leader. The kernel divides CPU time between autogroups, so in
the first series 16 servers, 7 etcd members and the load generator together had the share of one competing job. That
series had no debug log, so starvation is the likely cause and not a proven one. It does show that the 2 s limit needs
servers that get a core when they need one.

The debug log of the 1,420 ms run showed up to three timeouts in a row for the same silent server: the shard's log
(0.5 s), the creation of a data chunk (0.5 s) and the client's append (0.4 s). The leader knew of the failure after the
first, but its placement had a separate list of suspects. It now uses both lists, and abandons a new segment at once if
one of its servers became suspect during the commit.

## What the fault tests changed

| Finding | Change |
|---|---|
| A server with one disk of another server refused to start, so swapping two disks stopped two servers at their next start | Such a device is failed and untouched, if the server has a device of its own |
| One wrong checksum marks a whole chunk, so flips at different offsets of m+1 chunks made a decodable segment "lost" for good | Damaged chunks on working devices are sources of last resort, and a slice that fails is halved. Five attempts bound the cost for segments that really are lost |
| A cell with valid device checksums and wrong bytes was decoded around on every read | The client reports it. The server checks it against the record itself, so a reader cannot mark healthy chunks |
| A replica whose flush hangs kept answering heartbeats, and blocked trimming | After 40 failure timeouts it reports no working store |
| A cold start without two of a log segment's five servers had no way out | `admin declare-dead` |

These five came from reading the code and its known limits while writing the tests. With the first one changed, the 18
other cases of worst-case, excess and returning-hardware faults passed on their first run.

A later run on two loaded cores failed: the status showed a server as down and no segment as degraded, and cells were
still missing. The killed server had been the manager. Its successor stops counting a silent server as up before it stores
that in the map, and margins follow the map. All shards now count as unexamined while the status shows a failure that the map
lacks.

## The benchmark commands

Every run writes new names, `/blNN/RUN/scan-NNNN/...`, and leaves its files. The content is an incompressible function of the path and offset, generated inside the measured time. Clients run on up to `--threads` threads (default: half of the cores).

A **stall** is an interval in which a beamline has a write outstanding and none of its writes makes durable progress. A stored row is progress, but the last row of a file only with its commit. One dataset's progress hides the wait of another in its beamline, so each report also has the longest wait of one close. Latency runs from the time a write was due to its acknowledgement.

`bench namespace` takes the same arguments. One client repeats three operations in a random dataset: it writes a new file, looks up a random file, and lists 1,000 entries from a random file on. It fails if a name, size or checksum is wrong, and reports `count`, `p50_ms`, `p99_ms` and `max_ms` for `close`, `stat` and `list`. If the dataset's leader fails meanwhile, the largest `max_ms` is the time of the takeover.

North is named by `--north-config`, or found beside the configuration of a local cluster. `--primary-only` leaves it out. With `--s3` (and `--ca-file` for TLS), files are written, read, listed and followed through the [gateways](../docs/s3.md). Each file is then one PutObject whose acknowledgement is its only progress, and a request moves to another gateway after an error or 20 failure timeouts of silence.

| Part | Behaviour |
|---|---|
| Beamlines | 14, each with its own clients; beamline n gets a share of the rate proportional to 1/n. `--seed` selects the schedule. `--beamlines 1,2,3` runs only those, so that processes with one seed and disjoint lists offer the whole schedule together, also [from several hosts](../docs/development.md#testing-on-separate-hosts) |
| Files | 2 to 64 MB, mean 2.25 MB. `--size-scale 0.001` makes them 1,000 times smaller and more frequent |
| Schedule | Open loop. A beamline keeps up to 256 MiB in flight. A write that cannot start within 2 s of the end is not sent |
| Datasets | Roll over and are finished after about a third of the run, 30 s or 2,000 files |
| Followers | `--followers` per beamline and site. Each downloads every 100th file |
| Analysis | Reads 20% of the bytes at each site: alternately the newest file and one from the oldest quarter |
| Observers | List and stat at North, around the last replicated file, and read up to one new file in 100 through the redirect |
| Read-back | Waits up to `--remote-safe-timeout` (10 minutes), then lists every dataset and reads every acknowledged file at both sites |

The report has the rate and latency fields of `bench ingest` for the whole run and in `beamlines`, and adds `schedule_fraction` (acknowledged over offered bytes), `throttled_file_count`, `throttled_p99_ms` and `unthrottled_p99_ms` (of the writes that were and were not outstanding while the site throttled), `verified_primary_count`, `verified_north_count`, `notification_primary_p99_ms`, `violation_count` and the first 100 `violations`. `--time-series` writes a CSV row for each second, with its Unix time, offered and acknowledged bytes, the longest stall that began in it, and each site's status.

The exit status is 1 for a violation and 4 if some files were not remote-safe in time. A timeout, or a refusal by a full site, counts in `error_count` and is no violation.

`--mount DIRECTORY` makes `bench ingest` write, and `bench beamtime` write, read, stat and list, with system calls on a [mount](../docs/mount.md) of the primary site. `--north-mount DIRECTORY` does the same for North's readers. Both may be repeated, and the clients then take the mounts in turn.

The feed, sequence numbers and redirected reads still come from the client library. Each write ends with a lookup through the library, so it fails unless the file exists on another client when `close` returns. Only a completed file counts as progress, so a stall is at least as long as one file takes.

| Violation | Reported when |
|---|---|
| `lost_file` | An acknowledged file is missing from a listing of the primary, or its final read there fails |
| `wrong_bytes` | A read, stat, listing or event differs from what was sent, or names a file that was not sent |
| `remote_safe_unreadable` | North lacks, redirects or finally cannot read a file after it was reported remote-safe |
| `gap_at_north` | North has shown a later file of the dataset and lacks an earlier one |
| `disappearance_at_north` | North lacks a file that it has shown |
| `reordering` | Sequence numbers contradict the order of the closes, or differ between the sites |
| `false_not_found` | Either site says "not found" for an acknowledged name |
| `sequence_error` | A sequence number is skipped or repeated, or a follower does not reach the end of a finished dataset within 60 s |
| `unexplained_refusal` | A write is refused for any cause but a full site, or as full while admission was open for 5 s before and after |

`--history` writes JSON lines: a header with `paldera_history_version`, then one operation each with `kind`, `site`, `path`, `begin_ns`, `end_ns` and what was sent or received. `src/bench/history.h` defines the fields.

`bench followers`:

Writes files of 2 KiB through the client library, or `--mount DIRECTORY`, on an open-loop schedule, in two rounds: alone, and with followers of the [live feed](../docs/s3.md#the-live-feed). The followers use the configured key, and take the `--datasets` (default 14) in turn, then the sites, then the gateways, so North has followers only if there are more followers than datasets. They read only the sequence number and the time of an event. The command fails unless each gets every event once and in order.

It reports `count`, `p50_ms` and `p99_ms` for `writes_alone`, `writes_followed`, `events_primary` and `events_north`. An event's delay starts at the time that the primary's shard gave the close, before its commit, so the hosts' clocks must agree.

### The campus profile and the emulated WAN

The chunk size is the largest power of two, from 256 KiB to 256 MiB, that fits 64 times on the smallest device and that a disk drains within 20 s: 64 MiB for `small` and 512 KiB for `campus`. Campus disks also have a seek time of 8 ms and transfer 200 kB/s. [Configuration](../docs/configuration.md) explains the settings.

One process proxies every connection between the sites, through one port for each link and destination server. It adds 2 ms in each direction. The connections of a link take turns in packets of 1 ms, and each link carries half of `--wan-rate`, plus 2% for framing, in each direction. A cut link is silent: it delivers no data, no new connection and no close.
