# Stalls while a shard changes its log segment or leader

## Problem

On 2 x 40 servers, release 0.6.0 stalled a beamline for up to 2.5 s at saturation, and for 1.8 s when the rack of the manager and of etcd's leader was cut off; the clients' warnings reported 2.1 to 2.4 s ([the measurement](where-the-time-goes-on-separate-machines.md)). The target is 1 s. T is the failure timeout, 500 ms, and a swap is a compare-and-swap in etcd.

## Method

All figures are simulated time. A site has 40 servers in 8 racks at 10+4, and 256 shards. Each of 14 clients writes a file of 20 kB every 50 ms, whether or not its earlier ones are acknowledged. Eight runs each silence another rack. A figure is the median over those runs of the longest stall of any beamline, with the worst run in brackets.

A **quiet** site has flash of 0.1 ms, and detects a silent server [early](shard-log-takeover.md#failure-detection). A **loaded** one imitates the measured site: an operation on flash takes 4 to 8 ms, or 16 to 32 ms on one server of each rack, and all servers were recently late. The simulated etcd has a latency but no queue, so it cannot show what fewer swaps gain. The runs precede the [overlap of healthy log segments](etcd-and-closes.md#the-overlap).

## Results

Each row adds one change. etcd takes 150 ms, and flash devices have 64 MiB.

| | Quiet, s | Loaded, s | Loaded, mean of all beamlines | Swaps that succeed | Candidacies |
|---|---|---|---|---|---|
| Before | 1.56 (1.80) | 2.36 (2.66) | 1.43 | 500 | |
| Reserved epoch | 1.56 (1.80) | 2.32 (2.57) | 1.45 | 375 | |
| [Hedged swaps](etcd-and-closes.md) | 0.61 (0.66) | 1.88 (2.15) | 1.22 | 375 | 123 |
| Candidates defer | 0.61 (0.66) | 1.78 (2.08) | 1.20 | 375 | 34 |
| Racks are probed | 0.61 (0.66) | 1.75 (2.14) | 0.90 | 375 | 34 |

With hedged swaps but no reserved epoch, the loaded figures are 1.92 (2.34) and 1.27.

Such small flash fills a log segment every second, so candidates often had an outdated record, and paid 0.5 s for the conflict. That hid the last gain. The following runs have 1 GiB:

| Loaded site | Without the probes | With them |
|---|---|---|
| etcd takes 2 ms | 1.57 (1.73); mean 1.04 | 0.99 (1.54); mean 0.70 |
| etcd takes 150 ms | 1.77 (2.07); mean 1.06, with a retry that does not await its seal | 1.25 (1.63); mean 0.81, with that retry. 1.26 (1.82) without it |
| The same, and it is silent for the first 450 ms | | 1.21 (1.52) |

With that silence, a quiet site stalls for 1.00 s (1.03).

**The target is met at a quiet site, and missed by a quarter at a loaded one.** The guess that etcd's swaps were the largest part held only for the quiet site: a loaded one stalled for 1.6 s with an etcd of 2 ms.

## Where the time goes

The longest stalls now belong to beamlines that lose both their shard's leader and a chunk of their segment. One trace of a loaded site, with 150 ms for etcd:

| Phase | Seconds |
|---|---|
| The first follower has noticed the silence and finished its pre-vote. The append times out meanwhile, after 0.4 s | 0.51 |
| The takeover: two swaps of 0.15 s, and the creation of the log chunks, the copy and the seal on flash | 0.52 |
| An attempt to open a segment, which gives up a slow server that works: a new leader knows no lags yet | 0.25 |
| The second attempt, the append and the commit | 0.39 |

**Why the clients' warnings reported more than the history.** The history counts any acknowledged close as progress, and the warning only appends. Files whose rows were durable before the cut are acknowledged as soon as the log works again. That splits one interval without appends into two stalls of the history. In one trace the history has 1.9 and 0.7 s, and the warning 2.5 s. The part after the log's recovery was the opening of a segment. The tables above ignore the files that began before the cut, and so report the whole interval.

## The reserved epoch

The swap that publishes a log segment of epoch e also raises the record's epoch to e+1. When that log segment has **failed**, the same leadership creates the next one in e+1, without [step 1](../docs/metadata.md#takeover). A crash of a chunk's server then costs one swap instead of two. It gains nothing for a takeover, nor at a quiet site, where step 1 begins for the lag before the chunk counts as failed.

### Why it is safe

1. Step 1 gives a server an epoch that no other uses, and a chain that is current at a known revision. The leader has both from its last swap. It uses the reserved epoch only after that swap is confirmed, only in the same leadership, and once: a failed attempt raises another.
2. Any rival changes the revision, and raises the epoch to at least e+2. The publication then fails, whether the rival swapped before or after the fence. The deposed leader has then only fenced a log segment that its rival must fence too, and created empty chunks.
3. Garbage collection keeps chunks of the record's own epoch until a later one is raised. Copies of closed log segments now also have e+1, and differ from its log segment by their generation.
4. A record whose epoch exceeds the published one is what 0.6.0 stores between steps 1 and 6, so both releases read each other's records.
5. The new log segment is published empty, at the leader's applied position. The entries after it were neither acknowledged nor applied anywhere, unless by a rival, whose swap fails the publication. So the chain may drop them, and the leader appends them again under the usual rule for a commit.

A full or lagging log segment still begins with step 1. It can commit, and the fence must not stop it while etcd is down.

### What the first design missed

It copied the uncommitted entries before the publication, as a takeover does. But the servers whose loss fails a log segment may also be etcd's majority. Without step 1, nothing would stop a leader from writing those chunks, and the [recovery of etcd](etcd-majority-loss.md) takes an unpublished chunk with entries for a lost publication. It would have refused the surviving directory after such a loss under load. This was found by reading every use of the epoch, and is the reason for point 5. If the new log segment fails before it has committed those entries, the next replacement takes all steps, so that full flash still ends the leadership.

One piece of evidence is weaker. If a directory of etcd lacks the publication of a reserved epoch whose log segment is still empty, its chunks no longer show that; the seals and the replicas' revisions do. Such a log segment holds no entry.

`reserved_epoch_test.cpp` has a rival before and after the fence, a publication after its timeout, garbage collection before it, a crash at it, a rollback of etcd and the record of a 0.6.0 leader. Five mutations remove these rules.

## Candidates defer

A candidate that finds an earlier replica raising the epoch waits for one timeout of etcd, once. The pre-vote cannot tell it: that waits 50 ms for the lost leader, while candidates start 20 ms apart. So a candidate asks the earlier replicas again. A lost rack now causes one candidacy for each of its 32 shards instead of four. While etcd is silent all four still compete, and a first candidate that cannot reach etcd costs 0.2 s more.

## Leadership returns later after a slow mark

A shard that has committed within 10 T returns to a server only 120 T after its slow mark. A server that was down or in maintenance since then keeps its 10 T. The leader tells activity from its applied position, because replication and the status read idle shards too.

With the flash of four leaders slow for 7 s in every 23, and 80 shards, three rounds caused 6 candidacies for the writers' shards instead of 38, and 153 swaps instead of 229. The median beamline's longest stall fell from 0.26 to 0.19 s. The longest of all stayed at 0.86 s (1.23): it precedes the first mark, and consists of attempts to open a segment that each wait for a slow log. The cost is that leadership stays uneven for up to a minute.

## Racks are probed

A segment has 14 chunks, at most two in a rack, so it needs seven of eight racks. Placement already avoided the rack of a suspected server. But under load other racks have a suspect too, and placement then chose among them at random. Each choice of the lost rack cost a commit and a timeout, 0.3 to 0.6 s, and revealed only one or two of its five servers.

If a new segment needs one of several such racks, the leader now probes their servers, and prefers the racks that answer. It waits until enough racks have, or for T/10. That costs one round trip for each segment while a failure is recent, and nothing at a site without shared racks or hosts.

## What was not kept

| Idea | Measurement | Decision |
|---|---|---|
| An idle leader delays its replacement by up to 2 T, until an ingest command arrives | No stall changed. Reads of idle shards took 0.96 s instead of 0.35, and a dataset's first file 0.91 s instead of 0.38 | Rejected. It would also split each server's batch of swaps |
| Wait for a late chunk creation for twice as long as the segment's commit took | Loaded site: 1.29 (1.45) instead of 1.25 (1.63) | No clear gain in a rack cut. It may help before a slow mark, which was not measured |
| A standby log segment, named in advance, which takes etcd off a replacement | Not built. It could save at most what a fast etcd saves a beamline whose leader survives: the median beamline has 0.70 instead of 0.82 s, or instead of 0.86 s with an election | It accelerates no takeover, and those are the longest stalls. It needs a new format |
