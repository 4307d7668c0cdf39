# etcd supervision and failover

## Problem

etcd holds every shard's log chain, so a forgotten compare-and-swap loses acknowledged data. Its members live in the servers' state directories, which may be emptied or rolled back, and etcd cannot tell that from a clean restart. Nobody is on call to run `etcdctl`. A shard takeover needs two writes to etcd, so etcd's own failover counts toward the 2 s stall limit.

## Restarting a member

| Option | Outcome |
|---|---|
| Restart from the directory | Not built. A rolled-back member votes without entries that it acknowledged |
| Always erase and rejoin | Not built. After a power failure no quorum is left to rejoin |
| Rejoin as a learner if the others have a quorum, else start from the directory | Chosen. A rejoin took 0.13 to 0.16 s with 5 members, and 1.8 to 2.6 s at a load average of 250 on 32 cores |

The hard part is deciding that there is no quorum. A timeout alone would make a server that restarts inside a partition trust its directory. The supervisors therefore ask each other over the native protocol, which needs no etcd. A cold start is immediate only when so many members report a restart that the others cannot form a quorum. Otherwise it waits 8 failure timeouts, or 120 if fewer than a majority of the directories are reachable.

A rejoin removes the old member before it erases the directory. A crash of the whole site at any step then leaves every voter with its log.

A cold start still trusts the directories. It can lose a write if that write reached only a bare majority and one of those members was rolled back. The shards detect this, because they remember the highest revision that they have seen.

## The first start

An empty directory proves nothing, and a "first start" flag in the configuration would be copied to replacement servers. The evidence used instead is blank devices: such a server stores a random nonce before its devices are formatted. The cluster token is a hash of the nonces of all initial members, and member ids derive from the token. A server that has lost its directory can therefore neither start a second cluster nor resume its old identity. The cost is that all initial members must run at the first start.

| How the new members start | Time to a quorum |
|---|---|
| All at once | Up to 4 s with 5 members: each waits 1 s for every peer that has opened its port but does not serve yet |
| After fixed delays of 62 ms | 0.5 s, but with four 7-member clusters starting at once, two `cluster up` commands took 9 s |
| Each after its predecessor has written its log (chosen) | The 7 members had started within 1.2 s at a load average of 80 |

## Failover of a call

The first client hedged: every call was sent to one more member after each 100 ms without a reply, and the losers were cancelled. It passed all tests. On a loaded machine, with etcd limited to one thread, a new site then had no quorum for 90 s, and the failure recurred in 1 of 3 further starts. Cancelling an HTTP/1.1 request closes its connection, so each hedge cost a TLS handshake, and a slow etcd caused more hedges. The wrong guess was that duplicate requests are cheap.

Now a late reply starts one search for each server, with at most one probe outstanding at each member, and requests wait for its result. With that change alone, the single-threaded etcd kept its quorum but the site still was not ready within 15 s. With two threads as well, 4 of 4 starts took 5 to 11 s at a load average of 100.

A site of 40 servers and 256 shards needed two more changes. Each row is one start of 35 to 45 s with a failure timeout of 500 ms, at a load average of 130 to 170 on 32 cores:

| Client | etcd elections | etcd's work |
|---|---|---|
| With the search | 31 | 114 CPU seconds for 8,400 requests: each caller's timeout closed a connection |
| A sent request outlives its caller; at most 4 for each member | 1 | 74,000 reads crowded out all but 404 transactions |
| Concurrent reads of a server share one transaction | 1 | 2,840 writes committed |

None of these three starts had all shards available when it was stopped (0, 2 and 39 of 256): takeovers kept exceeding their own 2 s limit. Together with a fix of the shard log's own retries, the site was ready in under 2 s (one run, load average 107).

| Fault of the etcd leader (5 members, election timeout 300 ms, load average 20) | Time of the next write with the final client, 8 runs |
|---|---|
| SIGSTOP | 288 to 525 ms |
| SIGKILL | 299 to 390 ms |

A request can still be sent twice, so a failed comparison may be the echo of the caller's own success. Comparing values cannot decide that, because rivals may write equal bytes. Each value therefore carries a random token, and the client walks the key's history back to the write that replaced the expected revision.

## Idle cost

The 7 members of an idle site used 0.39 to 0.46 cores with membership polls every 1 to 3 s, and 0.26 cores with polls every 6 s and local checks in between. Both figures are from a busy machine. `GOGC=400` cut the collections during a start from 31 to 9, but the CPU time only from 2.6 to 2.3 s (one run each), and was not kept.

## Errors that are not damage

The check of the directory counted any error as a rollback. The independent promise check limited all 8 servers of a site to 3 descriptors for 45 s: the 5 healthy members removed themselves one after another until 2 were left, and none could rejoin while the limit lasted. Now only a missing or different stamp, or another inode, condemns a directory, and a server removes no member before it has shown that it can write its state directory.

## Supervision as built

| Situation | What the servers do |
|---|---|
| First start | Wait until all initial members run and have blank devices, then create the cluster |
| A member's process ends, or its directory is emptied or rolled back | If the others have a quorum: remove the member, erase its directory, add it as a learner and promote it, one member at a time |
| No quorum without restarted members (cold start) | Start those members from their directories as they are |
| A member is down for `etcd_replacement_delay` | Replace it on the least crowded running server that has none |
| A host or rack has more members than necessary | Replace one of them at a time, while all members are healthy |
| A member's server is in [maintenance or being evacuated](../docs/operations.md#hardware) | Move the etcd leadership away. For an evacuation, also replace the member at once |
| A majority of the directories is lost | Log `no etcd quorum` and wait for [`admin recover-etcd`](../docs/runbooks.md#lost-etcd-quorum). They never create an empty cluster over stored data |
