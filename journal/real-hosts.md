# The first runs on separate hosts

Virtual machines with tunnelled networking, one server each. [Earlier measurements](earlier-measurements.md#separate-hosts) has the figures.

## Deployment and load

The tarball and `cluster generate` started 2 x 40 servers at the first attempt, with addresses and with host names.

| Finding | Change |
|---|---|
| `bench beamtime` was one process, but the campus has a writer host for each beamline | `--beamlines` splits one schedule between hosts, and `check-history` merges the histories |
| A run with twelve faults reported one stall | The time series has the wall time and the longest stall of each second |
| A trial at 200 MB/s drained at 20 MB/s | The [disk model's cap](campus-faults.md#drain-stopped-at-22-mbs) was fixed before the full burst |
| The profile's 544 MiB flash devices held 19 GB, not 24: two files of 2 MB fill 410 kB of a chunk that allocates 512 KiB | The full burst used 680 MiB. The profile is unchanged |

## Making power loss mean something

The emulated power loss keeps `O_DIRECT` writes, so the normal build would pass it without any sync of its devices. A
temporary build used the page cache instead, as the server does on a file system without `O_DIRECT`, and survived three
power losses of the site. As a control, the same build then skipped `fdatasync`: after one power loss no shard was
available, and the checker reported all 755 files.

## Stalls on one core

Five of 24 single-server faults stalled a beamline for over 2 s. The second run of twelve included the placement that avoids
the shard log's suspects, and was no better than the first.

A trace of the calls slower than 120 ms showed the failed server's neighbours and the etcd members taking up to 0.5 s to answer,
even calls to themselves. One silent server fails about 60 log segments besides the 14 shards that it leads. All are
replaced in the same 200 ms, with two etcd transactions each, and the reconcilers then query those shards.

The guess was that the few busy shards queue behind the idle ones. Three servers were paused in turn, the second an etcd member:

| Variant | Longest stalls, s |
|---|---|
| Unchanged, with tracing | 1.04, 2.03, 2.38 |
| An idle shard waits 1 to 3 failure timeouts before it replaces its segment; any call ends the wait | 0.63, 1.81, 1.99 |
| The same, but calls of the manager and the reconcilers do not end it | 0.73, 1.78, 1.32 |
| Unchanged, on 4 cores | 0.56, 0.46, 0.55 |

The third row spread the replacements over a second and looked like a gain. Three alternating runs of each, without tracing, showed none:

| Variant | Nine stalls, s | Median |
|---|---|---|
| Unchanged | 0.90, 1.24, 1.26, 1.36, 1.43, 1.56, 2.10, 2.15, 2.29 | 1.43 |
| Idle shards wait | 0.51, 0.74, 1.28, 1.29, 1.50, 2.01, 2.12, 2.14, 2.78 | 1.50 |

It was dropped. It also left a log a copy short for longer, and hid the bug in one counterexample scenario. On 4 cores, twelve
faults stayed under 0.8 s, so the limit is CPU time. [Batching the etcd transactions](file-rate.md#one-etcd-transaction-for-many-shards) later removed a third of the stall.

## The second round

Two fresh sites of 18 one-core machines for each build, alternating. The new one sends concurrent etcd transactions together, caps
TCP's retransmission timeout at 1 s and has other changes besides; their gains were not separated. Longest stalls in seconds:

| Build | Pause of an etcd member | Of another server | Of an etcd member | Of another server | Split in halves for 8 s |
|---|---|---|---|---|---|
| Old | 1.98, 1.19 | 1.62, 1.77 | 1.41, 2.33 | 1.56, 1.86 | 15.9, 11.1 |
| New | 1.76, 1.24 | 0.86, 0.77 | 1.21, 1.00 | 1.18, 1.03 | 12.1, 11.2 |

The first round had seen 13.9 s after such a split. On one socket in a network namespace, a byte sent at the start of an 8 s cut
arrived after 13.5 s, and after 8.8 s with `TCP_RTO_MAX_MS`. So backoff explains that figure, but the old build's 11.1 s shows
that a site does not always meet it. The remaining 3 to 4 s were not traced; etcd must elect a leader and 256 shards must be
taken over. The option has a price: a connection now gives up after 15 s of silence, also that of an S3 client.

[Admission control](admission-control.md#stalls-under-throttling) has the stalls under throttling. A rehearsal of the campus run, with a
tenth of its flash, all of its faults and 5 minutes of load, then had a longest stall of 1.24 s. Its stall log warned about
datasets that were only waiting for another dataset of their beamline, which it no longer does.

### The campus run

The first run was at `83b16c2`. No write failed, the longest stall was 1.28 s, and all 31,119 files were verified at the primary.

| Observation | Remark |
|---|---|
| 210 repairs failed in the 25 s after the manager's power loss, mostly with "chunk does not exist" | The new manager began the repairs again, which superseded those of the old one. That is safe, but the work was done twice, and the warning misleads |
| Only 77 of the first disk's 118 chunks were decoded | The others were still cached on flash and drained again, presumably. The calibration uses 77 |
| That rebuild took 21 s, where the model needs 10 to 12 | Not traced. At this scale one request occupies a disk for 2 s, and scrub, which the model lacks, had read twice the disk's contents |
| One quiet beamline still had a p99 of 4.4 s | Not traced. A new manager starts with empty reserves, which take a minute to fill |
| During the read-back, each site lost two machines | Not planned. The provider had probably taken them back: North's other servers peaked at 540 MB of memory |
| **79 final reads at North failed with `kDataLoss`**, all within six minutes of that rebuild | A bug, which the planned faults would not have found. Repair, drain and the read-back queued on disks of 200 kB/s, and the client counted a chunk as unreadable after 10 s without a response, although its server was alive. It now waits for `operation_timeout`; a silent server is still found by the route's probe. `SlowDisksOfLiveServersAreNoDataLoss` fails with the same message without the change. The new client read all 79 files, but by then the rebuild had ended, so that shows only that no data was lost. |

### The second campus run

It had the same schedule, and gave [the current figures](earlier-measurements.md#the-campus-run). This time two machines of each site were
destroyed on purpose before the read-back. No read failed. The run cost 125 core-hours, 52 minutes of which 22 were the read-back.

| Observation | Remark |
|---|---|
| One client logged a stall of 2.3 s, "1.8 s in other requests to the shard", 11 s after the power loss | A false alarm: that beamline's longest stall in the history is 0.80 s. By the code, one dataset waited in admission while another used the share, and its idle segment was sealed meanwhile. The resulting error could not carry the delay, so the log blamed the shard and ignored the other dataset's progress. The shard now returns the delay with an unchanged capability |
| The rebuilds took 17 s for 74 chunks, 19 s for 58 segments that missed two, and ran at 35 chunks/s for the server | Within 4 s, and at the same rate, as in the run that calibrated the model |
| 222 repairs failed in the 30 s after the manager's power loss | As in the first run: the new manager superseded them. Safe, and still wasteful |
| Three quiet beamlines had a p99 of 1.2 to 4.1 s | They are the three just below the fair share. Not traced |

Before this run, a read that outlasted `operation_timeout` on live servers stopped being called data loss. A review then found that their
refusals under overload still were. Now only damage and servers that are down count towards `kDataLoss`; the rest is `kUnavailable`.

## Open

| Observation | State |
|---|---|
| In the first burst, one write of a quiet beamline made no progress for 8.4 s, starting 1.5 s after a WAN cut ended | Not reproduced, so not explained. There was no debug log. Two causes that could take seconds have been removed: a gate left without a rate, and TCP's backoff on a connection to a server that returns. A wrong guess was that a dead server's gate kept the beamline's share; the manager already forgets it |
| 40 one-core servers accept writes 15 s after they start; 18 with 4 cores need under 2 s | Not traced |

## Procedure

[Development](../docs/development.md#testing-on-separate-hosts) has the commands. A 2 MB file fills 78% of the flash that its chunks allocate at this scale, so 680 MiB devices hold 24 GB of user data. All clients use the same `--rate`, `--duration` and `--seed`.

A single client omits `--beamlines`. North clears the burst's backlog of 27 GB at 25 MB/s, and the read-back is bounded by
the modelled disks: allow 20 minutes for each. To measure stalls on one site, `--rate 20MB/s --size-scale 0.1` gives the
smallest beamline two files a second.

Note the Unix time of each fault.

| Fault | How |
|---|---|
| Disk | `truncate -s 0 /srv/paldera/NAME/disk-03.img` |
| Pause | SIGSTOP and SIGCONT, to the server and its `etcd` child process |
| Power loss | Cut the host's power, then start the server again. `kill -9` keeps the page cache and closes the connections, so it tests neither syncs nor timeouts |
| Rack | Cut off its hosts, then cut their power |
| Partition, one-way cut | Drop the packets; do not reject them |
| Link cut | On every North host, drop TCP packets from or to the port 7406, for example with `nft`. Dropping 7405 too cuts the WAN |
| Loss of the primary | Power off all of its servers. The load ends about two minutes after its schedule and saves its history; interrupt the read-back that follows |

[The campus run](earlier-measurements.md#the-campus-run) used this schedule. Throttling begins after about 1,080 s.

| Second | Fault |
|---|---|
| 300 to 360, 1,320 to 1,534 | One link is cut |
| 605 to 635, 1,697 to 1,717 | Both links are cut |
| 1,233, 1,334, 1,337 | A disk fails, each on another server |
| 1,340 to 1,720 | The manager's host is cut off and loses power |
| 1,850 | Two hosts of each site are destroyed |

`paldera status` names the manager. The etcd leader is the member that reports `etcd_server_is_leader 1`:

```sh
cd deployment/secrets && curl -s --cacert ca.crt --cert server.crt --key server.key https://HOST:7403/metrics
```

In `run.csv`, `max_stall_ms` is the longest stall that began in the second at `unix_time`. The load's standard error
[names the cause](../docs/monitoring.md#health) of any over 2 s. The history knows only the
remote-safe reports that its observers saw, so also run `paldera verify` on each beamline at North.
