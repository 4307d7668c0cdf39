# Racks, sick servers and one dataset on separate hosts

Virtual machines with AMD EPYC processors and a network that is tunnelled through their own cores, with a round trip of 2 ms, and 4 ms between
the sites. Processor speeds differ by up to a factor of 2. Each row is one run, at 10+4 with a `failure_timeout` of 500 ms. No run had a failed
write or read, a wrong byte or a violation. A partition takes up to 0.7 s to reach all machines, which can lengthen a stall.

## The campus loses a rack

2 x 40 two-core servers in 8 racks of 5, with 26 devices each and 256 shards. Each of 14 clients runs one beamline of `bench beamtime`, with
its readers and followers. A flash device and a disk fail on two other racks; then the manager's rack, which has an etcd member too, is cut off and
loses power.

The campus profile's top rate is only its cap on drain, so the main runs have no disk model. Offered 2 GB/s with a backlog limit of 4 GB, that cluster
admitted, drained and replicated 0.98 GB/s for 25 s. Replication set that limit. The runs offer 80% of it, with the default backlog limit.

| Load | Commit | Longest stall at the loss | Files verified at both sites |
|---|---|---|---|
| 790 MB/s for 55 s | `dbb6ef0` | 1.29 s | 19,579 |
| 790 MB/s for 40 s, another schedule | `07ae5b2` and the changes up to `1164760` | 0.72 s | 13,819 |
| The campus profile with a tenth of its flash, throttled from 45 MB/s; no limit on the WAN | `dbb6ef0` | 1.03 s | 2,929 |

- In the first two, every beamline wrote its whole schedule. The largest one, at 243 MB/s, stalled for 1.57 and 1.20 s in its first second. That was
  not traced. In the second, replication ran at 0.57 to 0.69 GB/s before and after the loss, so the backlog grew to 7 GB.
- The new manager took office 0.9 s after the cut, and had stored the whole rack as down 1.1 s later.
- **Adoption works.** In the third run, 104 repairs began 4 s before the loss. The new manager adopted 30 that were still running, where an earlier
  manager had [repeated 222](real-hosts.md#the-second-campus-run). None failed. The ten chunks that were begun again all had their destination in the lost rack.
- Suspension has its [known price](repair-overtaking.md): repairs of margin 2 waited for 8 s while the last few of margin 1 ran.
- `paldera status` twice gave no answer for about 10 s after a cut. Probably it had chosen a silent server.

## 500 servers

250 one-core machines with two servers each, in 25 racks of 20, at `9e93656` with [the changes for their start](starting-500-servers.md#running-servers-were-marked-down).
14 clients offer 200 MB/s with `--size-scale 0.25` for 55 s, which was not related to the site's top rate. The manager's rack is cut off and loses power.

| Figure | Result |
|---|---|
| Longest stall | 1.02 s; all 19,808 files verified |
| Until a new manager; until the other 19 servers were stored as down | About 1.7 s; a further 6 s, while the others were still connecting |
| Running servers that were marked down | None |

## A split in halves

One such site of 40 servers at 200 MB/s. Four racks are cut off for 8 s, three times, each time other ones. The target is 2 s, and is missed.

| Commit | Longest stalls at the cut, s | After it healed |
|---|---|---|
| `dbb6ef0` | 3.05, 2.59, 3.28 | 0.83, 1.01, 1.62 |
| `07ae5b2` and the changes up to `1164760` | 2.30, 2.75, 1.87 | 0.95, 1.73, 1.10 |
| `d37d343` and a leader that counts all its peers, below | 2.06, 2.23, 1.91 | 0.94, 1.42, **4.12** |
| The same on other machines, with debug logs | 2.23, 2.12, 2.11 | 2.11, 1.17, 1.49 |

The stall of 4.12 s had a close of 6.7 s, and did not recur. In the 2 s after a split heals, about 200 replicas are seeded, 400 replica sets change and
300 calls to etcd time out. Which of these delays the writers was not traced.

The debug log of a stall of 2.7 s at the first commit:

| Seconds | Wait | State |
|---|---|---|
| 0 to 0.5 | The failure timeout | [Shorter now](starved-servers.md) |
| To 1.1 | etcd elects a leader | |
| To 1.55 | A leader whose four followers are all cut off gives up, and retakes its shard only 2 T later. Home servers are in neighbouring racks, so this is common | It now continues while a peer of any of its shards answers. `RackSplitTest` fell from 1.92, 2.00 and 1.56 s to 1.44, 1.47 and 1.17 |
| To 2.45 | The new log chunks. Half of the attempts go unanswered, and rounds began after 0.1, 0.3 and 0.7 s | The delay no longer doubles once another server has answered. Its own gain was not measured |
| To 2.7 | A data segment meets further silent servers, because the map lists them only after 2.35 s | Open |

## One sick server

18 two-core servers. One client writes files of 256 KiB at 100 MB/s, in runs of 11 s with `bench ingest`. Close p99 in ms:

| One server has | Healthy runs | First 12 s | Afterwards | Within 1.5x afterwards |
|---|---|---|---|---|
| 200 ms of delay | 59 to 187 | 522 | 104, 96 | Yes |
| 5% packet loss | 59 to 187 | 136 | 164, 63 | Yes, as far as this noise shows |
| Its devices limited to 20 operations a second | 102 to 128 | 593 | 140, 112, 114 | Yes |
| The same with 200 a second; two series | 59 to 187; 102 to 128 | 936; 906 | 289, 930; 336, 576 | **No** |

The first two rows and the first series of the last are of `dbb6ef0`, the others of the later commit above. The last server is never marked slow. Its queue is long, but
its fastest operation is presumably fast, and its heartbeats are on time. The simulated slow device has a fixed latency, so it hid this case.
Late appends would find it, but vanish once it is avoided, so the mark would need a hold time that grows.

## One dataset

2 x 16 four-core servers with 64 shards, and one eight-core client, at `9e93656`. Files have 2 KiB, and replication runs. Three runs of 5 s each.

| Work | Devices on a virtual disk | In memory | Target |
|---|---|---|---|
| Closes/s, 4,096 writers | 26,300, 30,400, 28,100; 34,900 with the WAN cut | 26,500, 28,300, 28,100 | 50,000. Missed |
| p99 at 20,000 files/s, ms | 137, 145, 100 | 122, 186, 77 | 50. Missed |
| Clearing a backlog of 400,000 files, files/s; one run | 21,600 | | 40,000. Missed |
| p99 at 5,000 files/s in 14 datasets, alone and with 1,000 followers, ms | 103 and 99; 99 and 143; 114 and 128 | 142 and 144; 95 and 107; 142 and 99 | Within 20%. Five of six |
| Their p50, ms | 47 to 49, and 60 to 74 | 24 to 25, and 49 to 53 | |

The followers run on the client's machine, in threads of their own. They double the median, so the p99 meets its target only because it is high without them.
The guess was that the virtual disk's syncs limit the rate; memory changed only the median. Version 0.1.0 reached 20,000 closes/s and replicated 6,400 on such machines.
