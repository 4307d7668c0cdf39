# The file rate on separate hosts

[Earlier measurements](earlier-measurements.md#file-rate) has the figures. The rate, replication at 20,000 files/s and the stalls meet
their targets; the p99 of 50 ms does not.

## Replication read ten cells for each file

A first trial put 2 x 40 servers on six machines. It reached 7,800 files/s, and 20,000 once North was stopped: the replicator
sent 78,000 `ReadChunk` calls a second. With small reads of one chunk merged, 20,000 files/s on separate hosts need 11,500.

## Followers delayed appends

While one dataset was written at full speed, a `stat` in it took 64 ms although its leader was half idle. Followers learn
the commit position every 100 ms and applied all of it in a burst, on the servers that also hold the log's chunks. An append
needs about four turns of the event loop, and each turn waited for two batches of 32 KiB.

Followers now apply about 128 keys in each turn. 40,000 files/s on one site, alternately, 8 s each:

| Followers | Busy dataset: p50, ms | Its p99 | Other datasets: median p99 | Worst p99 |
|---|---|---|---|---|
| 32 KiB batches, all at once | 150, 195, 258 | 397, 545, 494 | 126, 155, 111 | 222, 302, 376 |
| One batch of 128 keys in each turn | 160, 120, 103 | 518, 478, 362 | 87, 109, 80 | 155, 158, 127 |

The neighbours gain, and the busy dataset's tail does not. A follower that is 2 MiB behind takes larger batches, because
its lag would otherwise become a stall at the next takeover.

## The leader of the busy dataset

Its event loop is saturated near 20,000 files/s, at about 48 µs a file on these machines. Shares of a profile, which overlap:

| Work | Share |
|---|---|
| Applying commands, including the next two | 37% |
| RocksDB writes | 16% |
| RocksDB reads, mostly the check that a name is free | 13% |
| Allocation | 15% |
| System calls | 8% |
| Reading events for North | 6% |

Nothing here gives a factor of two by itself, and nothing was changed. Applying and serving reads on a second thread is the
remaining design. On an ordinary server, 43% of the time is system calls, which are slow in these virtual machines.

A run of both sites on one shared machine was meant to separate the network from the store. Half of its cores were in use, and
its p99 of 108 to 192 ms says nothing.

## One etcd transaction for many shards

One silent server makes its neighbours replace about 60 log segments, with two compare-and-swaps each
([earlier attempts](real-hosts.md#stalls-on-one-core)). On one machine with 18 servers, a pause cost the etcd members 0.4 to 0.5 s of
CPU time more than 2 s of idling, and the servers as much. Removing the first swap would change the protocol, because the epoch names the new
chunks. Instead, a server now sends its concurrent swaps as nested transactions of one request.

18 one-core machines, three alternating rounds, each pausing three servers in turn for 4 s; the second hosts an etcd member:

| Variant | Nine stalls, s | Median | Site ready, s |
|---|---|---|---|
| One request for each swap | 0.83, 0.93, 1.20, 1.24, 1.26, 1.38, 1.38, 1.43, 1.46 | 1.26 | 4.3 to 5.3 |
| Batched swaps, with the first change of [the start](starting-500-servers.md) | 0.49, 0.59, 0.65, 0.66, 0.81, 0.85, 0.91, 1.02, 1.05 | 0.81 | 3.1 to 3.5 |
| All later changes too | 0.50, 0.62, 0.63, 0.68, 0.72, 0.74, 0.85, 0.91, 1.37 | 0.72 | 2.8 to 3.4 |

The old code stayed under 2 s on these machines, so its earlier 2.8 s was not reproduced, and the gain is the ratio.

## Procedure of the runs at scale

Start the servers as in [the campus run](../docs/development.md#testing-on-separate-hosts), but without its profile, so that disks are not slowed down:

```sh
paldera cluster generate hosts.txt deployment --shards 256 --flash-size 8GiB --data-directory /srv/paldera
export PALDERA_CONFIG=deployment/primary/admin.toml
```

### Measuring the servers

`tools/measure_servers.py` reads the [process metrics](../docs/monitoring.md#metrics) of every server and etcd member twice, and
prints one JSON object. It needs only Python and `deployment/`. Run it on one client while the load runs:

```sh
python3 tools/measure_servers.py deployment --site primary --duration 6 > usage-40.json
```

| Field | Content |
|---|---|
| `servers` | `event_loop_cores`, `process_cores`, `resident_bytes`, `sockets`, `map_bytes`, `map_version` |
| `manager` | The same values of the manager alone |
| `etcd` | `process_cores`, `resident_bytes`, `descriptors`, `proposals_per_s`, `database_bytes` |
| `calls_per_s` | By method. `SendHeartbeat` goes to the manager, and `ShardHeartbeat` from shard leaders to their peers |

Except in `manager`, each figure has `median`, `max`, `max_at` (a server's name) and `sum`. A server is saturated when
`event_loop_cores` nears 1, however many cores it has.

### Load for the file rate

Use both sites and 14 clients, and start the clients together. Client 3 of the run that checks the promises:

```sh
paldera bench beamtime --beamlines 3 --rate 45MB/s --size-scale 0.001 --duration 20s --threads 2
```

For a fixed number of files in each dataset, every client runs `bench ingest` with its own `OPTIONS`:

```sh
paldera bench ingest --file-size 2250B --datasets 1 --duration 30s --time-series run.csv OPTIONS
```

| Load | `OPTIONS` |
|---|---|
| 20,000 files/s | `--writers 1024 --threads 1 --rate 3215kB/s` |
| 40,000 files/s, 13 clients | `--writers 1024 --threads 1 --rate 3462kB/s` |
| 40,000 files/s, the client with half of them | `--writers 8192 --threads 2 --rate 45MB/s` |

Replication keeps up if `backlog_event_count` in `paldera status --json` stays level. At 40,000 files/s, the server with the
highest `event_loop_cores` leads the busy dataset: cut its power, and read the stall from `run.csv`.

### Growth

Generate one site for each size, with `--disks-per-server 24 --failure-timeout 2s`. Use one client for every 20 servers:

```sh
load="paldera bench ingest --file-size 2KiB --datasets 7 --threads 3 --duration 12s --defer-read /dev/null"
$load --writers 1792 --rate 20.48MB/s    # 500 files/s for each server
$load --writers 896                      # Closed loop; add up the clients' rates
python3 tools/plot_growth.py growth.svg usage-40.json usage-160.json usage-500.json
```

For the loss of a rack, give each server of the host list a `rack=`, run the [beamtime](../docs/development.md#testing-on-separate-hosts) with `--rate 200MB/s --size-scale 0.25`,
and cut the power of the manager's rack.

### Large namespace

Each of 40 servers needs 5 GB in its state directory. Five clients take 12 minutes for the 90 million files.

```sh
paldera bench fill big --files 10000 --datasets 1
paldera bench namespace big --files 10000 --datasets 1          # The empty site
paldera bench fill part1 --files 18000000 --datasets 2200 --writers 6144    # part1 to part5, on five clients
paldera bench fill big --files 10000000 --datasets 1 --writers 3072
paldera bench namespace big --files 10000000 --datasets 1
```

For a takeover, pause the server that receives the `ListDirectory` calls while `bench namespace` runs. For a restart, time
how long `paldera status` takes to show all servers up and none reconciling.

With `--datasets` equal to `--files`, every file gets its own segment. Set `chunk_size = "256KiB"` in `site.toml` before the
first start and use 24 disks of 1 GiB, so that a million chunks fit. Write 20,000 files at a time, under new run names. Once the site is idle,
kill a server, and time how long `unexamined_shard_count` in `paldera status --json` stays above zero. `segment_listing_benchmark`
measures that step's CPU time on one machine.
