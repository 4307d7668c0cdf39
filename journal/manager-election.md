# Manager election and health

## Problem

The manager must be replaced within about 2 s, by one of up to 500 servers, without a stampede on etcd and without a
server with a bad link deposing it repeatedly. Its state is soft, so two overlapping managers cost time but no data.

## Options

| Option | Why not, or why |
|---|---|
| An etcd lease | Not built. It measures the manager's link to etcd, not to the servers, and an etcd outage would end admission and status too |
| Compare-and-swap by whoever times out | Not built. 500 attempts for each failure, and a one-way cut makes two servers depose each other |
| Compare-and-swap in waves, after a vote of five witnesses | Chosen. Waves double in size, so n dead successors cost log2(n) steps of 125 ms |

## Measurements

| Case | Result |
|---|---|
| Simulation, 16 servers: kill, pause, isolation | Replaced after 0.72 s; down in the other servers' maps after 1.42 s |
| Simulation, 500 servers: kill | Two writes to etcd in all (the manager and the map); the map has 294 kB |
| Real, 16 servers, load average 70: three pauses, one kill | `paldera status` answered with the old manager down after 1.21, 1.27, 1.27 and 0.71 s |
| Real, idle, with a connected peer site | 0.25 cores for the 16 server processes, 0.023 for the manager's |

The map omits the paths of healthy devices; with `/dev/disk/by-id` names they would add about 0.8 MB at that size.

## What failed

- Heartbeat responses carry only the changed server entries. A new manager that skipped map versions missed an entry
  that had gone down and up again in them, and two servers kept it down for ever. The whole-cluster simulator found it.
  After a gap in versions, every entry now counts as changed.
- A 40-server site did not start on an overloaded machine, because etcd never caught up with its callers' retries. The
  manager's calls were part of that load, with fixed timeouts of 1 and 2 s. They now double after each timeout, up to
  four times those values. The effect of this change alone was not measured. They later took over the shard log's
  rule (1.5 times after a timeout, within the same bounds), so that one class serves both.
- Five random witnesses do not protect the manager of [a large site](starting-500-servers.md#the-last-failure-in-simulation).

## The manager as built

Times are for the default `failure_timeout` of 500 ms, and scale with it.

Each value is a `SiteRecord` with a format version. An idle site writes nothing.

| Key | Content |
|---|---|
| `site/manager` | The manager's server id and incarnation. The key's revision is the manager's term |
| `site/map` | The cluster map: settings, role, peer, servers and devices, and their maintenance and evacuation. 294 kB for 500 servers of 26 devices |
| `site/keys/ACCESS_KEY` | Grants, expiry and the revocation flag. No secret: it is derived from the cluster secret |
| `site/proposals/N` | One of 64 `ProposalBucket`s (not a `SiteRecord`) with [quotas and closings](../docs/operations.md#proposals). The map has a serial number for each, the full proposals, and those closed in the last 20 s |

### Election

There are no leases. A server that gets no heartbeat response for 750 ms asks five other servers. If most of those that
answer get none either, it replaces `site/manager` by compare-and-swap and announces itself to all servers.

- Servers act in waves of 1, 2, 4, ... servers, 125 ms apart, so the first live one usually acts alone.
- A server that alone cannot reach the manager is outvoted. It reads the map and the keys from etcd instead.
- A manager that has not reached etcd for 3 s says so in its responses, and a server that can reach etcd replaces it.
- A manager whose server is in [maintenance or being evacuated](../docs/operations.md#hardware) asks for its replacement in the same way,
  and such a server acts last.
- After two terms in a row of under 10 s, the next manager is not replaced for 2 s, so that it can connect to all servers.
  That period doubles with each further short term, up to 16 s.
- Two managers can overlap briefly. A manager rereads `site/manager` before it stores server states. It leaves a server's
  stored state alone until that server has reported or has been silent for too long.

In simulation with 16 servers, a killed, paused or isolated manager is replaced after 0.72 s, and the other servers'
maps show it as down after 1.4 s (`manager_test --gtest_filter='*ManagerFault*' --gtest_output=json`).

### Heartbeats

Each server sends one every 250 ms, and early ones when admission needs them or the manager has news. It waits up to 4 s for
the response, or until it learns of another manager, so a busy manager has at most one heartbeat of each server to answer.

| Direction | Always | Only what changed |
|---|---|---|
| To the manager | Incarnation, map and key versions, unreachable peers, admission demands | Load, device list, device counters, shard summaries |
| To the server | Admission shares | Map entries (with devices only if those changed), keys, other servers' loads |

The intervals of early heartbeats, device counters and loads grow with the number of servers. All responses together carry at
most 16 MB/s of map entries and loads, or 4 MB/s while many heartbeats are late. A server that gets none asks again with its
next heartbeat.

### Server states

| State | Entered when |
|---|---|
| `DOWN` | The server was silent for 1 s, or three live servers cannot reach it although its heartbeats arrive. Every server probes one random peer twice a second |
| `RECONCILING` | It restarted or its devices changed, and the segment tables do not yet reflect its chunks (I6) |
| `UP` | It reports that it is reconciled |

Three rules limit false suspicion:

- Time in which the manager itself did not run is not counted as silence.
- If most servers, or more than 32, are silent at once, the limit is 5 s. A manager that is cut off is replaced before that.
- A process that goes down again within 30 s must be healthy for 1 s before it returns, and for 1 s more after each
  further time, up to 8 s.

### Configuration, keys and status

The first server to reach etcd stores its configured map. Afterwards, edit the configuration, and
[reload it or restart the servers](../docs/operations.md#reload).

| Setting | Takes effect |
|---|---|
| A server's name, address and S3 endpoint; a new server | When that server starts |
| Backlog limit, timeouts, retention, weights, quotas, new beamlines, the peer's addresses | Once more than half of the servers run with the same new values |
| Role | A standalone or promoted site becomes a primary when a server starts with that role. Any other change is refused |
| Cluster id, site name, erasure code, shard count, chunk size, `dataset_depth` of an existing beamline | Never. The server exits with a message that names the setting |

Write to a new beamline that has its own `dataset_depth` only after `paldera status` lists it. A beamline that is created
earlier gets the default depth.

Any server creates and revokes keys, in etcd. A server that sees an unknown key rereads the records, so a new key works
everywhere at once. A revocation reaches all servers through the manager within half a second, or within about two
seconds if there is no manager. It is never undone. Key changes go to the [audit log](../docs/operations.md#audit-log).

Every status request asks all shard leaders, so it includes each write that was acknowledged before it.
`shards_available` says how many answered within 2 s. If it is below `shards_total`, `backlog_bytes` and
`undrained_bytes` use the last reports of the other shards, and a zero means "unknown". A key sees only the beamlines on
which it has a grant. Without a manager the request waits for one, and then fails.
