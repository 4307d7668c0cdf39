# Hosts and racks

## Problem

Placement knew only servers. Several servers on one host could hold so many chunks of a segment that the host and two
disks lost it, which breaks promise 1. etcd sat on the first seven servers and a shard on five neighbours, so killing
servers 0 to 3 of 40 lost the quorum and left 13 of 64 shards down.

Six places choose a server: new segments, log chunks, replicas, repair, moves and etcd. All now ask one function,
`Spread::get_crowding()`: by how much a member on this server would exceed the limit of its host, of its rack, and the
preferred limit of its host, in that order. The sum is convex and the domains are nested, so moves to a lower crowding
end, and end at the best spread.

## Options

Only the rebuild and the stalls were measured. The other choices were made by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Chunks in a rack | m-2, so a rack and two disks leave k | As even as possible. With 14 racks each rebuilt chunk could then go only to its own rack, which is the slow case of 7 racks below |
| Chunks on a host | As few as possible, and a hard limit of m-2 | A soft limit: a close would be acknowledged without promise 1 |
| Racks that cannot be survived | No limit | The tightest possible: with racks of 38 and 2 servers, the two would be in every segment for no gain |
| Log copies, replicas, etcd | One in a rack | m-2. After a restart of the site a takeover needs m of m+1 chunks, so two in a lost rack stop the shard. Two of seven etcd members and two state directories are a majority |
| Too few hosts | A critical status, and a warning of `cluster generate` | Refusing to start: an existing site could not read its data after the upgrade |
| Where racks are stored | The site's settings, which a majority adopts in one change | Each server's own entry: a rolling change would move data towards each partial layout |
| Finding crowded segments | The leader counts them in memory, and again only while any exist | A stored index: the limits follow the cluster map, which is not in the log. A scan by the manager: it lists by server, so it would read each segment 14 times |
| Repair order | By margin, then by the margin after the worst rack | One combined margin: it would put a segment that may lose chunks before one that has (I11) |
| Home servers | Neighbours in an order that interleaves the racks | The next server of each following rack: with consecutive racks, the first server of each rack would follow every shard |

Home servers change only in format 2, because old and new leaders would hand a shard back and forth.

A silent rack would be found one server at a time, at one timeout each, and spreading prefers the very rack whose members
have just left the set. So the rack of a suspected server comes last until the map has decided about that server. The
gain of this rule was not measured by itself.

## Cost for a rebuild

`rebuild_benchmark [--racks N]`, 960 disks, virtual time, one seed. The single disk has `--chunks-per-disk 4000`; the
others are full size, until the worst margin is gone.

| Failure | Racks | Segments | Seconds | Disks that read | Disks that write | Busiest reader over the mean |
|---|---|---|---|---|---|---|
| 1 disk | none | 4,078 | 255 | 936 | 918 | 1.22 |
| | 8 | 3,907 | 251 | 936 | 914 | 1.22 |
| | 7 | 3,783 | 464 | 936 | 143 | 1.16 |
| 2 disks | none | 650 | 50.8 | 958 | 675 | 1.34 |
| | 8 | 703 | 54.9 | 958 | 691 | 1.36 |
| | 7 | 624 | 59.5 | 948 | 279 | 1.56 |
| 2 disks and a server | none | 200 | 18.4 | 934 | 493 | 1.62 |
| | 8 | 222 | 18.7 | 934 | 516 | 1.65 |
| | 7 | 208 | 19.2 | 919 | 242 | 1.99 |

Eight racks cost at most 3% for each segment, and every disk still shares the rebuild. Seven leave no free position, so a
chunk can be rebuilt only in its own rack, and one disk takes twice as long for each segment.

## Stalls

8 racks of 5 servers at 10+4 lose a rack and two more disks. No read or write failed in any run.

| Run | Longest stall |
|---|---|
| `RackLossTest`: silent racks 0 to 7, 40 shards, virtual time | 0.97, 1.04, 1.49, 1.49, 0.46, 0.80, 1.84, 0.80 s |
| `tools/measure_rack_loss.py`: the etcd leader's rack is killed, 20 MB/s, load average 71 on 32 cores, one run | 0.49 s |
| The same with `--silent`, load average 82, one run | 1.07 s |

The 1.84 s is the rack of the manager. A later trace of that run has the rack marked down after 1.83 s: 0.72 s for the election, and
1.1 s of silence towards the new manager. The writer had evidently waited for that map. It no longer does: with the
[short timeouts](sick-servers.md) a leader meets the rack's servers in 60 ms each, and the run gave 0.67 s. Over three seeds of each rack the
stalls were 0.42 to 0.88 s, and are 0.12 to 0.57 s with [early takeovers](starved-servers.md).

## Wrong guesses

- The first version of `RackLossTest` used another seed for each rack. By chance no run lost the manager, and the worst
  stall seemed to be 1.46 s. All eight now start alike.
- The status was expected to be steady once `cluster up` returns. Servers still reconcile then, and each change makes the
  figures unknown for a moment.

## Spreading as built

Servers that are down count towards what is possible; evacuating ones do not. While too few racks are up or have space, new chunks exceed a rack's limit, and move later. A write never exceeds a host's limit: it waits and fails instead, as with fewer than k+m servers. A rebuilt chunk exceeds a limit only if no other server can take it. Maintenance and evacuation are refused if the remaining hosts could not take a segment.

One rule, `Spread` in `src/topology/failure_domains.h`, serves every choice of a server.

| What | When it exceeds a limit |
|---|---|
| A segment | Its shard's leader counts it, and the manager [moves](hardware-changes.md#moves-as-built) one chunk at a time. The moves wait for repairs and for `admin rebalance pause` |
| Replicas | They move to the shard's [home servers](../docs/metadata.md#the-shard-log), which are spread, or to others while a home server is down |
| An open log segment | Its leader replaces it |
| etcd | One member other than the leader is replaced at a time, while all are healthy |

Among segments of one [margin](../docs/integrity.md#repair), repair starts with those that the loss of a rack would leave the least. Until the manager has decided about a silent server, new segments and log chunks avoid its whole rack.

`python3 tools/measure_rack_loss.py` measures the stall on a local cluster of 40 servers, and `rebuild_benchmark --racks 8` the cost for a rebuild.
