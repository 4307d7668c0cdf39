# Servers that are sick and not dead

Simulated figures are from `simulation_test --gtest_filter='*SickServer*:*DutyCycle*:ChunkServer*:*SlowServer*:*SplitSite*'`: 16 to 40
servers at 10+4, and 14 beamlines that each write a file every 100 ms. Real ones are from `tools/measure_stalls.py --fault ...` on 16
servers at 20 MB/s, one run each at a load average of 45 to 70. Neither is at 80% of the top rate.

## Which stall is right

`bench` reported under 2 s where the client logged 4 s. By the code, they counted different things; the runs were not repeated.
The client logs the time between two stored rows of a dataset, and each slow request to a shard. `bench` ended a stall at any stored
row or acknowledgement in the beamline. While a shard was unavailable, each new file stored its row, which split the stall although
nothing became durable. That was wrong, and a file's last row now counts with its commit.

Another file's real progress still hides a wait, as the definition intends. The longest close is therefore reported too, and it
found a bug at once: see the split below.

## Suspects crowded each other out

A suspicion lasts 5 s, and 16 servers at 10+4 have two to spare. With servers paused in turn, four were suspects, placement fell back
to all of them alike, and the client multiplied its timeout by their number. Placement now gives up the oldest suspicion first, and
the timeout grows with the rate of timeouts. The stall fell from 4.0 s to 0.59 s in simulation, and to 0.53 s on real processes.

## A short timeout without needless rewrites

The timeout is 50 ms, or three times the fourth largest recent lag of any server. Up to three sick servers cannot raise it, and a busy
site does. Short timeouts may rewrite 4% of the bytes. Chunk creation has the same timeout, or the next segment would meet the server again.

| Case | Longest close | Bytes sent |
|---|---|---|
| A silent server that only holds chunks | 74 ms | Within 5% over 4 s |
| Random servers paused for up to 150 ms, one after another | 0.36 s | +0.2% |

## Marking slow servers

Timeouts cannot protect a p99: each client and leader would meet the server again whenever its suspicion ends. So the manager marks it,
and it is treated like a server in maintenance. The shard heartbeats are the evidence, because they cost nothing more, have several witnesses,
and continue when the server has lost its work, which shows its recovery. Two other sources were rejected by arithmetic: the random probes
and the heartbeats to the manager would see one lost packet in 5 to 10 s at a loss of 5%.

| One server has | Healthy p99 | p99 in the first 12 s | p99 afterwards |
|---|---|---|---|
| A flash device of 30 to 60 ms | 2.0 ms | 133 ms | 1.9 ms |
| 200 ms of delay | 2.0 ms | 851 ms | 2.0 ms |
| 5% packet loss | 2.0 ms | 395 ms | 2.0 ms |

A flash device whose fastest operation takes under 25 ms is not found.

Marking took seconds, and two changes shorten that. Figures are the time until the mark, in virtual time:

| Case | Change | Before | After |
|---|---|---|---|
| Slow flash | 16 consecutive slow transfers over 1 s suffice, instead of two checks 2 s apart | 5.2 s | 1.4 to 1.5 s |
| 5% packet loss | A server that is on time and has had late replies from four peers reports itself. That counts if no other server does so | 3.4 to 6.6 s (6 seeds) | 1.2 to 2.1 s (8 seeds) |

Under packet loss, the lossy leader's own beamlines still stall for 0.4 to 1.5 s before the mark (0.6 to 1.7 s before the change). Their segments are abandoned
at once, and a new one needs 14 creations, of which at least one loses a packet in three attempts of four. The leader blames that server, and starts again.

| Attempt, seeds 1 to 8 | Longest stall under loss | Result |
|---|---|---|
| A peer that has only replied late no longer fails a new data segment | 0.43 to 1.18 s, two seeds above 1 s | Kept |
| Log chunks ignore late replies too | 0.43 to 1.05 s | Three starved servers stalled writers for 1.26 s |
| The first, and a creation waits T once two servers have been late | 0.40 to 1.05 s | Three starved servers: 1.76 s |

## Three servers that run a tenth of the time

Every segment needs one of them, so a writer cannot do better than wait for one period. Timeouts only make that worse.

| Step | Longest stall at periods of 0.2, 0.5 and 1 s |
|---|---|
| Marking after three late replies | 2.27, 1.87, 1.26 s |
| Also after two in a row; three of four peers may be late | 2.27, 1.50, 1.17 s |
| A late creation leaves the suspicion; a new map permits the next move of a log; no seal without a spare server | 1.27, 1.50, 1.83 s |
| Slow servers are used in a fixed order. First 3 s | 1.67, 1.50, 1.83 s |
| The same, afterwards | 0.18, 0.45, 0.90 s |

Clearing a suspicion at a late response was a wrong idea: the leader went round the three for ever. The first seconds still miss the target
of 1 s (1.66 s on real processes). A pause shorter than the failure timeout starts no takeover, and a commit then waits for the leader and
for its log chunks in turn. A follower that took over from a slow leader without being asked might save one period; it was not built.
[Starved servers](starved-servers.md) continues this.

## A split in halves

| Wait | Change |
|---|---|
| A minority of replicas waited 4 T, and probed one further server for T | 2 T, and four servers for T/10 |
| The client's timeout was multiplied by seven suspects, or was 10 T without a majority | No factor; ten times the minority's latency |
| Creating log chunks added two attempts in each round, and half were unanswered: 3.0 s in one of two splits | Round n adds n attempts for each missing chunk |

The simulated stalls are 1.30 and 1.93 s. On real processes at 4+3 the stall was 0.91 s, but one close took 5.6 s: the minority's latency had
been measured up to the segment's latest acknowledgement, which later appends kept advancing. It is now that of the append itself, and a second run gave 1.22 s for both.

## One hot dataset through S3

With 256 writers on all 16 gateways, a killed leader cost one close 0.26 s and left the rate unchanged. A paused one halved the rate of one second,
with a stall of 0.53 s. Its own gateway's writers would wait for their timeout of 10 s, so `bench` now probes a silent gateway, as a load balancer
does; their longest close was 1.9 s. An earlier run on four gateways had a close of 3.1 s and a quarter of the rate after a kill, which was not traced.

In `HotDatasetTest` a paused leader cost 465 ms, although its successor led after 320 ms: clients still looked for it on the schedule of a takeover after a whole
failure timeout. They now look once a ping has been unanswered for T/10, and the longest close is 351 to 439 ms over eight seeds.

## Paced ingest: not fixed

At 1.5 GB/s on tmpfs (load average 30 to 50), closes stayed under 60 ms until all segments were sealed together, and then took 1.3 and 1.6 s
while 3 GB were drained into memory that had never been touched. With `--drain-rate 100MB/s` that peak was absent, and the p99 was 17 and 54 ms.
A paced run charges such a burst to every file that is due in it, and a closed loop only to one file for each writer.

Pacing the drain so that it would empty its queue in 3 s showed no gain: p99 1.06 and 0.86 s against 0.62 and 0.93 s. At a load average of 83 no
variant kept the rate even before the first seal, so that comparison decides nothing. The change was left out.

## Slow servers as built

Every close waits for k+m chunks and m+1 log copies, so one slow server would set the latency of the site. The manager marks
a server as slow in the map, and `paldera status` names it, if:

- one of its flash devices is [slow](../docs/architecture.md#chunk-store),
- it alone has had late replies from four peers within 2 s, while its own timers were on time, or
- two servers have each had three replies to their shard heartbeats take over 100 ms within 10 s. A server reports this only
  while at least half of its peers are always on time.

A slow server hands over its shards, its open segments are sealed, and open log segments move off it. It gets new chunks only
if there are too few other servers. It still serves reads and follows its shards, and gets everything back 5 s after the last
report against it. At most a fifth of the servers are slow. Reports against more than twice as many mean overload, and mark none.
