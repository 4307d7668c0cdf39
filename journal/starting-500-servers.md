# Starting 500 servers

40 and 160 servers worked at the first attempt. 500 did not start. Every cause was a retry whose cost grows with the server
count and whose rate does not fall under overload. [Earlier measurements](earlier-measurements.md#growth) has the figures of the running site.

## What broke, in order

| Where | Symptom | Cause | Change |
|---|---|---|---|
| One shared 32-core machine, `failure_timeout` 2 s | No map after 100 s. 27 cores served 155,000 `FindShardLeaders` and 43,000 `ReportChunks` a second, and etcd got one | 256 reconcilers per server called shards that could not run before etcd did. From the code: without a quorum, each server also probed all 500 etcd addresses in a loop | Reconcilers wait for the stored map, and 32 compare at a time. Only the first 24 addresses are probed repeatedly |
| 8 machines of 8 cores, 1 s | Ready in 20 s | | |
| 500 one-core machines, 500 ms | After 80 s, 82 shards or fewer. etcd members at 70 to 90% of a core, with up to 470 proposals a second | Once etcd's latency passed the fixed 100 ms of suspicion, every call probed all members and was sent twice. Leader lookups at random servers read etcd too | The suspicion delay is three times the last latency and grows during a long search. Reconcilers wait until the map has their process |
| The same | etcd at 14%. No status for 70 s; one manager lasted 1.6 s | A new manager needs connections to 500 servers, and is replaced before it has them | After two short terms, a grace period that doubles |
| The same | No status for 50 s. Two managers had 0.9 GB of resident memory | Every heartbeat response carried most of the map, 150 kB. It arrived after its timeout, and the retry queued another | At most 16 MB/s of map entries and loads |
| The same | 256 shards and 0.1 GB, but 384 and then 269 servers up, under different managers | Found later, [in simulation](#the-last-failure-in-simulation) | See there |
| The same with 2 s, before the last three changes | Ready in about 25 s; all figures of the growth table | | |

The changes of one row were made together, so their separate gains are unknown. Each row is one start: an attempt cost
about 20 core-hours, so the series was not continued.

## The last failure, in simulation

The test network's tunnels use the machine's only core, and it sets up a path between two machines on demand, in up to seconds
when many begin at once. The simulated network got the same costs (`HostCosts`): each host handles one frame at a time, and
sets up one path at a time. 500 whole servers with 256 shards then start in it, at about five minutes a run. etcd has no load
limit there. The costs are guesses, not measurements of that network:

| Model | Frame | Bytes | Path | Devices |
|---|---|---|---|---|
| Mild | 80 µs | 100 MB/s | 5 ms | 3 |
| Slow (`LargeSiteStart` in `tests/simulation`) | 200 µs | 30 MB/s | 15 ms | 25 |

The slow model showed the symptom of the real machines: one manager after another, and 100 to 160 servers up under each.
There was no single cause. Each of these turns a slow manager into more work for it, or into a new manager:

1. A heartbeat was abandoned after 500 ms. The manager still answered it, the answer with its map was discarded, and the next
   heartbeat carried the whole state and asked for the map again.
2. Each of up to 500 candidates drew its own five witnesses twice a second, and one answer sufficed. Some candidate soon drew a
   majority, whatever most servers saw. In a unit test, 30% of 200 servers deposed a working manager in 0.9 s.
3. A new manager had 750 ms to connect to everybody. Once half had connected, the rule for mass silence ended, and the other
   half was declared down. That fits the 269 of 500 on the real machines.
4. Every state change sent that server's devices to 500 servers again, and every map version added 500 probes. Late servers
   were probed too, so the manager's load rose when it fell behind.
5. Each server that waited for a slow shard leader asked its followers 30 to 60 times a second: 117,000 lookups a second in the site.
6. On every map change, the manager's repair scan called each shard once for each server that was not up: up to 128,000 calls.

[The last section](#sites-of-more-than-64-servers) has the new rules. Ready means that the stored map has all servers up.

| Code and model | Ready after, s | Managers | Most servers down |
|---|---|---|---|
| Old, mild | 13 | 5 | 231 |
| New, mild | 6 | 1 | 0 |
| Old, slow | Not in 60; 129 up | 8 | 440 |
| New, slow, three seeds | 26, 23, 26 | 1 | 0 |
| New, slow with 15 MB/s | 37 | 1 | 0 |

Each change's own gain, from turning it off in the slow model. One seed each, before the last row's change was made:

| Without | Ready after, s | Managers | Most servers down |
|---|---|---|---|
| Nothing (three seeds) | 23, 30, 23 | 1, 2, 1 | 0, 1, 0 |
| Waiting 4 s for a heartbeat response (1) | Not in 60 | 7 | 2, with 215 up |
| Fixed witnesses (2) | 36 | 3 | 1 |
| Tolerating slow responses (2) | 45 | 6 | 2 |
| The allowance for a new manager and its servers (3) | 30 | 5 | 105 |
| Mass silence from 33 servers on (3) | 24 | 1 | 77 |
| Omitting unchanged devices (4) | 44 | 1 | 44 |
| Fewer probes from the manager (4) | Not in 60 | 5 | 80 |
| Spacing of leader lookups (5) | Not in 60 | 6 | 355 |
| One scan call for 128 servers (6) | 23 | 1 | 0 |
| The allowance for reports of unreachable peers | 22 | 1 | 0 |
| 4 MB/s of updates while heartbeats are late, in the model with 15 MB/s | Not in 60 | 6 | 109 |

Two changes gained nothing here. The scan's calls wait for each other, so they add no queue; it was kept because the scan
could not finish between two map changes. The allowance for peers was kept without a measured gain: nearly every random probe
of a large site needs a new path. Spacing the outvoted servers' reads of the map cannot show in this model, and is unmeasured.
With 30 ms for a path, twice what the allowance covers, the site was ready after 30 s under its second manager.

The price is paid above 64 servers only. With 500, a server that dies together with the manager is down after 7.8 s in place of 1 s,
and a client can find a new shard leader 0.2 s later. With 16 servers, a failed manager is replaced after 719 to 721 ms and down after
1,419 to 1,422 ms, against 719 to 722 and 1,416 to 1,425 before. A manager of 500 that was killed after the start was replaced in 0.8 s.

### On real machines

The remaining budget did not pay for 500 machines. 260 were enough for the network to set up its paths on demand, as it does above 256, and
two servers shared each core. So the servers had half the CPU time of the failed starts, but a quarter as many paths to set up, and the old
code was not run on this layout. One start, for 22 core-hours: [ready after 38 s](earlier-measurements.md#growth) under one manager,
where the model had 23 to 26 s. Unlike in the model, 120 servers were marked down at once, 20 s after the manager took office, and came
back within 12 s. [Below](#running-servers-were-marked-down) is the cause.

### Running servers were marked down

The start was repeated at `dbb6ef0` with a log line for each decision: 250 one-core machines with two servers each, now in 25 racks.
It was worse. 395 servers were marked down at once, 11.8 s after the second manager took office, which is the allowance plus the limit
for mass silence. None had ever reported, none was accused by a peer, and all answered the manager's probes. They were still waiting for the
map from etcd, without which a server sends no heartbeat. After 70 s, 151 had it. The first run's logs are gone, but its symptom was the same.

| Cause | Change |
|---|---|
| Each server read the map, of up to 274 kB, through etcd's JSON gateway. A read that timed out closed its TLS connection and was repeated, so etcd served 13 servers a second at first, and then 2 in 35 s | Every 16th server relays the read, and its client merges concurrent ones. The read is still linearizable |
| The client probes the first 24 addresses repeatedly, because members used to have the lowest ids. With racks of 20, two of the seven were among them. One had 2,500 connections | The initial members come first |
| The allowance was a fixed time from the manager's start | It starts again with each first report. For servers that are stored as up, it also shrinks with the number that are missing |

With all three, on the same layout: no running server was marked down, all had reported after 21 s, and all were up after 36 s. The first manager was
replaced once, after 9 s. The separate gains are unknown, at 30 core-hours a start. [The rack loss](racks-on-separate-hosts.md#500-servers) followed on that site.

| Not built | Why |
|---|---|
| Heartbeats before the map is read | A server with wrong fixed settings would be counted |
| The manager's map in place of a read | A deposed manager could give a restarted server an older role than it had known |
| A random delay before the first read | It slows every single restart, and leaves etcd 500 copies to send |

The wrong guess was that the manager had been too slow to accept the connections. It took 105 first heartbeats in 2 s whenever they came.

### Also found

A new manager took the servers' states from its own map, which could be older than the stored one, and wrote them back for servers
that had not reported yet. Every change of manager thus made the whole site `RECONCILING` again. The reverse was possible too, at
any size: a server that was stored as down or reconciling could count as protection for a second. It now leaves such entries alone.

### Options that were not built

| Option | Why not |
|---|---|
| A `failure_timeout` that grows with the site | It slows every shard takeover, and keeps all six causes |
| Fewer heartbeats | With one outstanding for each server, their rate falls by itself when the manager is slow |
| A vote of all servers | Every candidate would need 500 new paths |
| A larger random sample | Against 150 candidates that try twice a second, it needs about 100 witnesses |

## Wrong guesses

- Trying each size on one machine first was meant to be cheap. 500 servers put a load of 470 on the machine for four minutes.
  Eight large machines found nothing further, because the later failures need one slow core and 500 separate network paths.
- Limiting the concurrent comparisons was expected to cut the retry rate by itself. It did not: the router's backoff is
  proportional to the number of failing shards, so each server still sent about 500 calls a second.
- The election grace period was expected to be the last fix. It only let a manager live long enough to show its queue of responses.
- The 2,000 heartbeats a second were a suspect, and are harmless. Waiting for responses and the allowance were expected
  to suffice; the manager still fell a second behind, and was replaced.

## The running site

No process neared saturation. What grows with the site:

| Quantity | Growth | At 500 |
|---|---|---|
| Sockets of a server | Two for each peer: every reconciler talks to every shard leader | About 1,000 on a leader |
| Periodic comparisons | Servers × shards each minute, even without chunks | 2,100 calls a second in the site, each with a read check |
| Heartbeats to the manager | 4 a second from each server | 10% of a core when idle |
| Shard leaders | None: 256 shards leave half of the servers without one | The busiest event loop is 2.6 times the median, against 2.2 at 40 |

The 500-server runs used the code before the last three changes of the first table, and the two smaller ones the code after them.

## Sites of more than 64 servers

Hundreds of servers can connect to one at the same time, so a first response may take seconds. The **connection allowance**
is one `failure_timeout` for every 32 servers beyond 64: 1.5 s for 160 servers, and 6.8 s for 500.

| Decision | Difference from a small site |
|---|---|
| Reading the map at a server's start | Through one of the relays, every 16th server, which merge their reads of etcd. Directly if none answers for the allowance |
| Suspecting a new manager | Waits for the allowance, until the server has had its first response |
| Suspecting a slow manager | Waits for three times the last response's latency, at most for the allowance |
| Replacing the manager | Every candidate asks the same 15 witnesses, spread over the map, and 8 must answer. After 10 s without a manager, five random ones suffice |
| Reading the map from etcd when outvoted | At most once in an allowance |
| `DOWN` for a server that has not reported to a new manager | Waits for the allowance, which starts again with each first report of another server. For a server that was up, it shrinks with the number that are missing. The previous manager gets none |
| Reporting a peer as unreachable | Its probes must also fail for the allowance |
| A new map | Is not announced, and arrives with the next regular heartbeat |
| [Searching for a shard leader](../docs/metadata.md#the-shard-log) | Lookups and retries are 1/32 of the allowance apart: 0.2 s for 500 servers |

A manager or a server that fails after it has connected is detected as fast as in a small site.
