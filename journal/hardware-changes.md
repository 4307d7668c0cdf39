# Hardware changes, restarts and rotation

## Problem

A site could replace only what had already failed. Pulling a working disk cost a rebuild at a reduced margin, a new server stayed empty, a restart of the site was a list of manual steps, and the secret and the certificates could not change at all.

Options marked "not built" were rejected by argument, without numbers.

## Where a change is recorded

| Option | Verdict |
|---|---|
| A job with a cursor, kept by the manager | Not built. It needs a second durable record that can disagree with the segment tables |
| A mode of the server, and a list of device ids, in the cluster map (chosen) | Placement, shard leaders, the chunk store and the etcd supervisors already follow the map. What is left to do is read from the segment tables, so a new manager starts a pass and loses nothing |

The checks run inside the map's compare-and-swap, so two operators cannot each take out "the only" server. A removed server leaves a tombstone, because heartbeats send only the changed entries of the map, and because its id must not return with old devices.

Maintenance expires. Without that, a forgotten command would suspend the rebuild of a dead server for ever.

## Moving a chunk

| Option | Verdict |
|---|---|
| Flag the chunks as damaged, and let repair rebuild them | Not built. It reads k chunks for each one, and lowers the margin that it reports |
| One more queue in the repair scheduler | Not built. That scheduler keeps every queued segment in memory: 1.2 million for a server, and all segments of the site for rebalancing |
| A separate planner that streams the listings, with the repair worker's protocol (chosen) | One page for each source in memory. In the simulator only the source is read |

A move is a repair with margin m. The disk scheduler already serves repairs by margin, so "below every repair" needed no new class.

The manager sees the disks' use up to a second late, so the planner adds its own recent moves to the reports. It then counts some twice for a moment, which only ends a pass early. A destination must remain emptier than its source, so no chunk moves back; a simulated site moves nothing in the minute after it is balanced.

A mistake found by reading: a drain that had chosen a disk before its evacuation could register its copy after the disk had reported 0 chunks, and the operator would have pulled it. Such a drain now restarts elsewhere, and the disk's counters say whether the server has seen the evacuation.

Failures in the first cluster tests:

| Symptom | Cause |
|---|---|
| "The evacuation was cancelled", at once | The server that stored the change answered before the manager had the map. A change now returns only when the status shows it |
| A removal succeeded and reported an unknown server | The removed server itself had served the request and exited. The retry was judged by another server's old map |
| An evacuation was refused just after a start | Servers that had not reported their devices counted as having none |

## Restarting

| Option | Verdict |
|---|---|
| Print the next `systemctl` command, or use ssh | Not built. It needs a second kind of access to the hosts |
| Exit, and let the service manager restart the process | Not built. A local cluster has none, and a broken program is noticed only after the working one has ended |
| Check the installed program, then `execv` (chosen) | The same under any supervisor |

The path comes from `AT_EXECFN`, because `/proc/self/exe` resolves a symbolic link to the old version.

With 16 servers, the longest stalls were 112 to 175 ms, against 61 to 191 ms with no change at all: the loaded machine hides whatever a restart costs. Killing the etcd leader without maintenance had cost 390 to 477 ms in earlier runs, which were not repeated alternately with these.

## Secret rotation

Secret keys are derived, so a new cluster secret changes all of them.

| Option | Verdict |
|---|---|
| Accept every key under both secrets, then drop the old one | Not built. Nobody knows which users have switched, so the last step breaks keys silently. Keys created meanwhile could be derived from the leaked secret |
| Store the existing secret keys, encrypted under the new secret | Not built. It silently keeps exactly what the holder of a leaked secret can compute |
| Bind each key to the generation of its creation (chosen) | The keys that depend on the old secret can be listed, and the last step is refused until they are revoked or expired |

The built-in admin key has no record to revoke, so its last step asks for confirmation. Capabilities name their generation, so that a reader gets "expired" and fetches a new one, instead of "permission denied".

Servers take new secrets and certificates only by a restart. A reload would be faster, but etcd reads its authorities only at its start, and a restart also ends the connections that were authenticated with the old secret.

The replicator kept its first connection settings for life, so it would have rejected the new authority, and never reached a new server of the other site. Its client now follows the map.

## The runbooks

All six were run on local clusters, five of them on the default two sites of 16 servers and the full capacity tier on 8 small servers. Each ended with `fsck` at 0. Two messages were wrong:

| Case | Was | Is |
|---|---|---|
| A write with 13 of 16 servers | One refused connection | The numbers of servers needed and up |
| `admin etcd-members` without a quorum | "No reply within 0.200 s", after 60 s | "No etcd quorum for N s", at once |

The WAN runbook needed 40 restarts to raise the backlog limit; it is now one `admin reload`.

## Moves as built

No move starts while a repair runs, and a disk serves every waiting repair before a move. Against drain and client reads, a move has the share of the least urgent repair, 20%. Rebalancing also waits while undrained data fills more than 30% of the flash.

The manager lists the segments of each source server, and chooses the emptiest disk of the least crowded servers that hold no other chunk of the segment (I4), which may include the source's own. The destination runs the move as a [repair](repair-scheduling.md#repair-as-built) that reads the one chunk instead of decoding k others. The shard commits the new location, and only then is the old copy deleted (I5), so a segment's margin never falls. A disk is the source of at most 4 moves for evacuation, 2 for spreading or 1 for rebalancing; a destination disk takes 2, and a destination server 12.

`admin maintenance start` is refused if:

- another server is in maintenance, or this one is being evacuated;
- a segment is degraded, or, for a server that is already down, misses more than one chunk;
- a shard is unavailable;
- fewer than k+m other servers accept writes, within the limit of a host;
- etcd would lose its quorum with one more failure.

`admin restart` does this for each server:

1. It puts the server into [maintenance](../docs/operations.md#maintenance), and stops with the cause if that is refused for 20 failure timeouts.
2. The server runs the installed program with `server --check`. If that fails, or a working device is missing from `site.toml`, the server keeps running and the command stops. If the server goes down before it responds, the command repeats the request until `--timeout`. A server does not restart after its maintenance has expired. `admin maintenance end` cancels the restart, or fails if the server has passed these checks.
3. The server executes the path by which it was started, so a replaced file or a changed symbolic link takes effect. It keeps its process id.
4. The command waits until the server is up and its etcd member has rejoined, then ends the maintenance.

During a rotation the secret file has the lines `current GENERATION SECRET` and `accepted GENERATION SECRET`. A file with only a secret is generation 0.
