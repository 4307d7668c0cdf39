# Shard log: positions, followers and failure detection

## Problem

The rules of the log fix what is safe. They leave open how followers get entries, how a failure is detected in under a second, and what 256 idle shards cost.

## Decisions

These were weighed by reasoning; only the choice was built.

| Question | Rejected | Chosen |
|---|---|---|
| Addressing | Entry indexes, which need a map from index to chunk offset | Byte positions. The chain alone turns a position into a chunk and an offset |
| Feeding followers | The leader pushes entries, with reads from chunks as a second path for catching up | Followers always read chunks, up to the commit position in the heartbeat. The leader sends each byte m+1 times and not 2m+1 times, and the recovery path is exercised all the time |
| Placement | Random replicas and log chunks: a server of the campus has about 25 heartbeat peers | Neighbours in the cluster map, with the log chunks on the same servers: 4 peers to send to, whatever the size of the site. A failed server's shards move to 4 servers and not to 6 |
| Order of a takeover | Fence, then create the new chunks | Create first. A candidate that cannot reach m+1 servers never fences a working leader, and a leader commits during the creation |
| Re-seeding | A RocksDB checkpoint | A streamed snapshot, because all shards of a server share one store |

## Results

Longest client operation over 6 seeds, in virtual time, with a failure timeout of 500 ms and the fault on the leader or on its successor (`FailoverTest`):

| Fault | etcd available | etcd silent for 500 ms |
|---|---|---|
| Crash | 29 ms | 621 ms |
| Pause | 544 ms | 605 ms |
| Isolation | 546 ms | 603 ms |
| Outbound cut | 534 ms | 603 ms |
| Inbound cut | 660 ms | 675 ms |
| Dead flash | 8 ms | 602 ms |
| Flash with a latency of 2 s | 582 ms | 606 ms |
| Failed store | 91 ms | 720 ms |

## What failed: the start of a large site

The first version gave a compare-and-swap 125 ms for its first three attempts, to get past requests that etcd drops during its election. It passed 600 seeds of random faults and started 16 real servers in 2.2 s. With 40 servers and 256 shards, on 32 cores at a load average of about 90, the site was not ready after 90 s, and etcd's log held only closed connections. The simulated etcd has no queue, so it cannot show overload.

Reading the code gave four sources of load, which were not measured separately:

- A timeout closes a TLS connection, and the retry pays for a handshake.
- All m+1 replicas became candidates, because a server sends no heartbeat while it raises the epoch, and the probe did not wait for its reply.
- A replica without a leader read its key every 2 s.
- Routers asked random servers for the leader, and those read etcd.

The timeout is now shared by a server's shards and adapts to etcd's latency; candidates defer to each other while etcd is slow and at a cold start; optional reads are limited to two for each server; and a router slows down with the number of failing shards.

The guess that this would be enough was wrong: at a load average of 250 the start failed again, with most servers still waiting for the cluster map. The etcd client also had to stop sending each slow request to further members. With both changes, and a long timeout for the first epoch change, the site was ready in 8.5 s at a load average of 138.

## What the counterexamples needed

Five of the fifteen scripted scenarios did not expose their bug at first. In the two about restarted chunks, a queued heartbeat told the old leader of its successor. With the cached chain, the last entry had also reached the old log segment, so the takeover recovered it. The two with a delayed append ended before the simulated network retransmitted it. A scenario has to remove such accidental protection before it tests the rule.

## The shard log as built

T is the site's `failure_timeout`. A position is a byte offset in the log, and an entry is one batch of commands. A shard's home servers are the m+1 that hold its replicas when nothing has failed: neighbours in the cluster map, spread over hosts and racks, of which the first leads. The manual has [the rules and the steps of a takeover](../docs/metadata.md#the-shard-log).

A shard is created by a takeover from revision 0, with an empty chain.

A leader runs the same steps when its log segment is full or has lost a chunk. It takes the tail from memory, so waiting commands do not fail, and a healthy log segment [commits throughout](etcd-and-closes.md#the-overlap). While etcd is unreachable it stays in step 1, and a healthy log segment keeps growing.

A server sends its concurrent compare-and-swaps to etcd in one transaction, each with its own comparison. After a timeout the outcome of a compare-and-swap is unknown. The writer repeats it [beside the earlier attempts](etcd-and-closes.md#hedged-swaps), and on a conflict compares the stored value with its own, which contains a random `write_id`. The timeout of an attempt adapts to the latency of etcd, from T/4 to 8 T.

### Failure detection

Every T/5, a server sends one heartbeat to each peer that concerns any shard that it leads. The heartbeat carries the commit position and any new record of each shard. The reply reports the peer's replicas and log chunks, so an idle leader also notices a lost chunk. Followers read committed entries from a chunk, normally their own. All followers of a server together apply one batch in each turn of its event loop: about 128 keys, or 2,048 for a follower that is more than 2 MiB behind.

| Event | Reaction |
|---|---|
| The leader's connection is refused or reset | Followers start an election at once |
| No heartbeat for T, or for 0.6 T from a slow leader or at a punctual site | The same, and there after 0.24 T if a heartbeat was just late. A heartbeat that follows an unanswered one does not count, which covers one-way cuts |
| A chunk's server is silent for T, its appends stall for T, or it reports an error | The leader replaces the log segment |
| At a punctual site, a commit or read waits for a chunk whose server is silent for T/5 | The same, but commits resume if the server answers first |
| No peer answers the leader, or it cannot publish for 4 T | It gives up the leadership |
| The process itself was not running | Its timeouts start again when it resumes |

A server regards its site as punctual if, for 20 T, its own timers were under T/10 late and at most three peers took T/5 to reply. New log chunks and segments then avoid a peer for 4 T after a late reply.

A candidate first probes the other replicas, and stops if the leader answers or another replica still hears it. If fewer than half of the replicas are reachable, it waits for 2 T. Candidates start T/25 apart in the order of the replica list; each [defers](stalls-of-log-changes.md#candidates-defer) to an earlier one for one timeout of etcd. The compare-and-swap admits one, and the others give it a whole T. A process that has not heard from any leader of the shard since it started waits for at least 3 T.

### Size of the log

An append occupies at least 4 KiB of flash, and the limits count that space.

| Limit | Value |
|---|---|
| Log limit | Half of a server's flash, divided by its share of all replicas; at least 1 MiB, at most 128 log segments |
| Log segment | The larger of `chunk_size` and 8 MiB, but at most an eighth of the log limit; from 256 KiB to 32 MiB |
| Command | 256 KiB |
| Commands that wait for the log | 32 MiB for each shard and priority |

A replica flushes its store when it has applied past the end of a log segment, and the leader then trims that log segment. At the log limit, ingest commands wait; commands for drain, repair and deletion do not.

The leader deletes trimmed chunks. Each server also deletes, every 8 T, the log chunks that no present or future record can reference. A chunk's id contains the epoch in which it was created, and only that epoch can add it to the chain, so a takeover in progress never loses its chunks.

### Replacing replicas

| Condition | The leader adds a replica after |
|---|---|
| One replica is down, or has no working store | `repair_grace` |
| Several are | 4 T |
| The closed log segments reach a third of the log limit | No delay |
| A home server has returned, or is new | 10 T of health |
| A replica's server is being [evacuated](../docs/operations.md#hardware) | 2 T |

The replica that is replaced leaves the set once m+1 others have flushed the state. Leadership returns to the first healthy home server after 10 T, but while the shard commits only 120 T after a slow mark. A leader that is [slow](../docs/integrity.md#slow-servers), in maintenance or in evacuation hands over at once, and a leader replaces an open log segment that has a chunk on such a server or on an evacuating device.

A replica that is behind the trim position, or cannot read the log for 10 T, copies a snapshot from another replica in pages of 256 KiB, and accepts it only if its keys add up to the digest that the sender maintains. An incomplete import is erased at the next start. A server checks its store every 2 T; if the store has failed, the server reopens it. Only corruption, a missing file or an I/O error makes it [set the store aside](../docs/integrity.md#damaged-stores) and re-seed its replicas: a full file system or a wrong owner can affect all replicas at once. While a flush has been pending for 40 T, the server reports no working store and hands over the shards that it leads.

### An etcd that has lost updates

The servers log the following error, and clients receive it:

```
shard 7 is halted because etcd has lost updates: its key shards/00007 has revision 40 and epoch 3,
but server 2 has seen revision 52 and epoch 4. Restore the newest etcd data
```

The shard resumes by itself once etcd is current again. Replicas flush a new chain within a heartbeat and a flush of its publication, not before it. If all replicas lose power within that interval and etcd also loses that update, the loss is not detected.

### Routing

`ShardRouter` sends a request to the last known leader, at first the first home server that is up. It repeats the request after `kNotLeader`, `kUnavailable` or a change of leader. It pings a server that has calls outstanding and has been silent for T/2, and asks the other replicas if the ping is late. The number of queries does not depend on the number of calls. Any server answers `FindShardLeaders`; one without a replica reads etcd if its copy of the record is old. The highest epoch wins, unless all answers for 2T name another leader, as they do after a site was rolled back.

### Tests

Each shortcut around the rules is a [mutation](../docs/development.md#mutations) with a scripted scenario of the same name in `counterexample_test.cpp`, which passes without the patch and fails with it. The patch's first line says what goes wrong.
