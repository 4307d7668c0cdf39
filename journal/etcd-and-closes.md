# etcd and the path of a close

T is the failure timeout, 500 ms. A swap is a compare-and-swap in etcd.

## Problem

The manual said that etcd is not on the path of a close. Two observations contradicted it:

- At full size, 148 of 4,141 swaps took over 0.5 s, and 55 of those had already taken effect. One took 1.14 s while no transaction exceeded 130 ms.
- On a saturated disk, a test site logged `gives up shard: no log segment was published` although no server had failed.

A local site then wrote 300 small files a second to two datasets while only its etcd members were paused. One pause of 20 s stalled nothing (106 ms). Pauses of 1.5 s with 50 ms between them stalled a shard for **19 s**. The wrong guess had been that a longer outage is the harder case. It is the easier one, because step 1 of a takeover then fails and protects the shard.

## Hedged swaps

An attempt was cancelled at its timeout, from 125 ms. Its retry then conflicted with it and needed a read as well, within one slightly longer timeout. Now an attempt runs for up to 4 T beside the later ones, and the first answer decides.

Longest commit after a log chunk's server crashes, with two swaps in series, in virtual time (`EtcdLatencyTest`):

| Latency of etcd | Cancelled | Hedged |
|---|---|---|
| 100 ms | 206 ms | 206 ms |
| 150 ms | 1,052 ms | 308 ms |
| 300 ms | 1,923 ms | 608 ms |
| 600 ms | 9,004 ms | 1,207 ms |

**Safety.** All attempts store one value over one revision, so at most one takes effect. A conflict is final if every attempt has ended with one, or if a read finds another value. Otherwise the read finds the writer's own `write_id` (mutation `swap-conflicts-with-itself`). No commit rule changes.

Two designs were weighed and not built:

- **At most two attempts.** If both are lost in an election, nothing is sent for 4 T. If the older one is dropped instead, it may be the one that took effect.
- **A conflict that returns the stored value.** It changes an interface that 221 files include. The attempt that took effect is still running and reports its success itself, so the read matters only when that reply is lost.

The retries are as frequent as before. During a search for a member they are now held and merged: 21 swaps that arrived during an election took 3 write requests instead of 22.

## A member that is lost with a rack

One swap against a model of seven members, in virtual time (`EtcdSwapTest`). A swap is a write and a read-back, so it takes twice the latency L at least.

| Fault | L = 2 ms | L = 60 ms | L = 120 ms |
|---|---|---|---|
| The member that confirms is silent | 104 to 4 ms | 300 to 120 ms | 600 to 240 ms |
| The member in use is silent | 156 to 106 ms | 450 to 360 ms | 900 to 720 ms |
| It was also the leader, and the election takes 400 ms | 406 to 431 ms | 580 ms, unchanged | 900 to 760 ms |

The read-back of a swap now goes to the two members that replied last, which costs a third request. A search probes the other member that replied last at once, instead of half a suspicion delay later. The 25 ms that the last row loses are the phase of the probes' retries.

What remains is the suspicion delay of max(T/5, 3 L), the probe, and the election. Sending the write itself to a second member would save the probe, but [that design overloaded etcd](etcd-supervision.md#failover-of-a-call) and was not tried again. The election timeout of 0.6 T is at its limit on a loaded machine.

## How a healthy shard waited for etcd

| Cause | Remedy |
|---|---|
| A full log segment was fenced before its successor was published. Every replacement stopped the commits for one swap, and after 4 T the leader gave up the shard | The overlap |
| The same for a log segment that moves off a slow or evacuated server, or whose chunk lagged only briefly | The overlap |
| The log cannot be trimmed without etcd, and ingest waited at the shard's size limit, which is 1 MiB on a small site | Once a swap has been outstanding for T/2, the larger limit of [an incomplete replica](log-growth-with-incomplete-replicas.md) applies |

These cases still wait for etcd:

- All logs of a server have reached half of its flash.
- A chunk has failed, which includes a server that was silent for T and then returns, or still lags after step 2.
- The leader changes, also by a planned handover. Refusing a handover while etcd is slow would block maintenance and evacuation, and was not built.

## The overlap

After steps 1 and 2, the leader runs a read check. It then appends every entry from its applied position P to the old and the new chunks, and publishes the new log segment at P. An entry commits when it is durable on all chunks of both. When etcd confirms, the leader holds its commits, seals the old chunks, and continues on the new ones.

| Longest commit, in virtual time | Fence first | Overlap |
|---|---|---|
| etcd has a latency of 300 ms | 301 ms | 1 ms |
| etcd pauses for 8 s after step 1 | 8,048 ms, and the leader gives up | 1 ms |

On the local site above, with pauses of 1.5 s, the longest stalls of three runs were 19.0, 1.6 and 3.1 s before, and 0.17, 0.15 and 0.11 s with hedged swaps and the overlap. The load average was 136 to 230 on 32 cores. A beamtime on two local sites at that load stalled for over a minute with either program. That run was not traced.

The rejected alternative was to postpone the replacement when step 1 was slow. It leaves the window between the two swaps, and a permanently slow etcd would fill the log.

### Safety

1. Everything before P was committed in the old log segment. Everything from P on that commits during the overlap is on every chunk of both, with equal bytes at equal positions.
2. A candidate that raises the epoch before the publication takes effect makes it fail. It fences the old log segment, which holds every commit. One fenced chunk stops all later commits and read checks, because they need every old chunk (mutation `overlap-omits-older-segment`).
3. A candidate that raises it afterwards fences the new log segment, and the same holds (`overlap-omits-newer-segment`). It reads the old one only up to P. A closed chunk could already be longer than the chain says.
4. A read check that began before the overlap covers only the old chunks. Its reads arrived before the publication, and so before any commit of a candidate that found the new chunks.
5. A follower with the older record reads committed positions from the old chunks. The leader names the newer record with any position that only the new chunks hold.
6. The first commit in the new log segment alone follows the seals, as in step 7 (`overlap-ends-without-seal`). The fence also refused to replace a sealed log segment, and the read check after step 1 takes over that duty: a sealed chunk is not open.

The records and chunks are those of any takeover, so a server of release 0.6.0 can follow or succeed such a leader.

### Costs

- A replacement has one more read check and no fence, and appends twice for the duration of one swap. In an outage that begins between the two swaps, that shard's log grows twice as fast.
- If the directories of an etcd majority are destroyed between the two swaps, `recover-etcd` finds entries in unpublished chunks, takes them for a lost publication, and refuses. That already happened if the copied tail was not empty, which is the normal case under load. Now any commit during the overlap has that effect. The window is as long as before. An independent test, by a model that wrote none of the code, reproduced the refusal without the overlap, through the takeovers that follow the death of a server. Accepting a directory because the old chunks are unsealed would not be safe: step 7 waits only one tick for its seals, so a commit can precede all of them.

## A dataset's first file

`OpenSegment` waited for the seal of a segment that it had abandoned before it tried again. The table is in virtual time, with commits of 133 ms. The seal in the background had gained 70 ms over the awaited one.

| Seal | Open with one failed attempt |
|---|---|
| In the background | 407 ms. The retry's commit queues behind the seal's sync |
| In the retry's own command (chosen) | 327 ms |

### What remains

A simulated campus of 8 racks and 80 shards began a dataset every 25 ms, with an etcd latency of 100 ms. Four runs each lost another rack, and measured the first files of the next 2 s:

| Latency of a flash operation | Healthy, longest | Rack lost, median | Rack lost, longest |
|---|---|---|---|
| 1 to 2 ms | 44 ms | 29 ms | 545 to 744 ms |
| 10 to 20 ms | 452 ms | 408 to 426 ms | 904 to 1,195 ms |

With slow flash, **the target of 1 s is missed**. Before the overlap, the reserved epoch and the change of the seal, the longest took 977 to 1,174 ms, so they gain nothing measurable here.

- Failed opens were the wrong suspect. The map listed the rack as down after 1.4 s, yet only 2 attempts failed for 80 files in the traced run, because placement already avoids the rack of a suspected server.
- A first file is five durable steps in series: the entry in the parent's shard, the dataset, the segment, the row and the close. The 0.4 s that detect the lost rack and the replacement of a log come on top. Committing the dataset together with its first segment would save one step. It was not built, because admission reads the dataset's record between the two.
- From the code, a router waits 0.6 T for a cached leader even if the map lists it as down. That probably explains first files of 0.6 to 0.75 s after the map had changed.
