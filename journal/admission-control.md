# Admission control

## Problem

One controller must cover tiers that fill in 24 minutes (the campus), in 2 minutes (its stand-in) and in 0.1 s (1 GB of
flash at 10 GB/s), with feedback every 250 ms. Grants are coarse: one row is 2.6 MB, about a second of a beamline's share
on the stand-in.

## Choice

- **Rate = measured freeing rate x f(level).** f is infinite at the watermark, 1 at the setpoint and 0 at the ceiling,
  clamped to between 0.5 and 8. Multiplying by the measured rate needs no tuning for each site, and the level integrates
  every other error. A second term lets the space below the setpoint fill with a 10 s time constant, so a freeing rate
  that has not been measured yet blocks nobody.
- **A site-wide token bucket for each beamline decides who is paced.** The others never wait.
- **Each gate watches its own server's flash.** The loop's time constant is about size / (10 x freeing rate): 8.6 s on the
  stand-in, but 25 ms for 1 GB at 4 GB/s, far below the heartbeat interval. Only a small site can be that fast, and
  there every segment touches most servers, so the local level is a sample without delay.

Considered and not built: byte credits from the manager, which would stop ingest when the manager is lost; and heartbeats
every 10 ms, which an idle or large site cannot afford.

## What failed

Model figures are from `src/manager/admission/closed_loop_test.cpp`. Real figures are single runs with 16 servers on a
machine with a load average of 70 to 100 on 32 cores.

| Change | Case | Before | After |
|---|---|---|---|
| Gates pay their debts in turn, not in proportion to demand | Model: 48 writers on 16 gates beside 1 writer | Longest stall 7.4 s: all gates granted at once, then all waited | Below 2 s |
| Debt from before pacing began is forgotten; pacing does not end while writers wait | The same | The wide beamline got 0.41 of the narrow one's rate | 1.00; stall 0.64 s |
| Shares go out once the live servers have reported, not after a fixed 600 ms | Simulated cluster, 16 MiB backlog limit, writers start with the site | 563 MB of backlog, then a quarter of the WAN rate | Settles at the WAN rate |
| Pacing continues for 3 s into a refusal | Simulated cluster, WAN cut | A writer filled its open segment at full speed and was not refused within 40 files | Refused |
| The manager polls all loads as capacity fills; files in progress stop at 97% | Simulated cluster, disks that fill in 0.7 s | Stale loads hid the level until servers were 99% full, and the write failed as unavailable | Refused, naming capacity |
| Together: bytes in flight count, pacing starts with a debt, paced beamlines skip the pause, minimum factor 0.5 for 0.25 | Real: 56 writers, 32 MiB flash devices, 5 MB/s drain | Highest sample 98%, longest stall 17 s | 86%, 12 s |
| The same | Real: 16 writers, 134 MB backlog limit, 10 MB/s WAN | Highest sample 195 MB, longest stall 14 s | 132 MB, 11 s |

The four changes of the last two rows were not measured one by one. Most of the remaining stall is the grant size: 14 beamlines that share
5 MB/s get one row every 7 s, and every 14 s while the level is above the setpoint.

The first guess was that the fast tier would be the hard case. It worked in the model at once; the slow tiers, where one
grant is seconds of a share, caused every failure above.

## The fast tier on real processes

With 56 writers at 0.5 to 0.6 GB/s on 32 MiB flash devices, flash stayed at 30% to 55% although drain kept up. That
suggested that open chunks alone can pass the watermark, so those beyond 45% do not lower the rate. With that rule, 224
writers in 56 datasets got 2.09 GB/s, throttled throughout, with flash at 74% to 86%, no error and a longest stall of
0.22 s (one run, load average 40). The rule's own gain was not measured, and 10 GB/s was reached only in the model.

## Stalls under throttling

Real runs had stalls of 2.3 to 17 s under throttling, and quiet beamlines had a p99 latency of up to 22 s. A test with the real
write path in the simulator (`SmallSharesProgressSteadilyAndStoreIntactFiles`: 4 beamlines of 6 writers share 0.6 MB/s) and a
temporary log line for each grant found three causes. Each row includes the ones above it.

| Change | Longest stall |
|---|---|
| A row is granted and appended in parts of 0.5 s of the share, at least 64 KiB. A whole row takes over 5 s | 5.3 s |
| Parts may be smaller, and a gate's debt is cut to 0.75 s of the present share. Drain ends in lumps, so the share fell tenfold within seconds of a grant | 3.8 s |
| A gate's rate covers its waiting writers as well as its debt | 1.2 s |

The third was a plain bug. The manager gave the first gate `debt / 250 ms`. An early heartbeat left a remainder (79 bytes
in the trace), whose rate left another, until the debt was reported as 0. That gate then had no rate and no grant, and the
next gate began to pay its own debt from the start.

Parts are real progress, since a prefix of every cell is a valid codeword on k+m servers, but they close no file sooner. They
need two safeguards. A row that has begun goes first at the gate and at the manager, or many writers would all advance slowly
until their segments expired. After 30 s its rest is granted at once. Smaller rows were not an option, because the row grid
is fixed.

Real processes, 16 servers, `--failure-timeout 1s`, one run each at a load average of 100 to 127:

| Load | Before | After |
|---|---|---|
| `bench beamtime --rate 25MB/s`, 32 MiB flash devices, 5 MB/s drain | 7.4 s | 1.3 s |
| The same load, 134 MB backlog limit, 10 MB/s WAN | 5.8 s | 1.0 s |
| `bench ingest --writers 56` at full speed on that flash | 17.1 s | **7.2 s** |
| `bench ingest --writers 16` at full speed on that backlog | 9.5 s | **3.7 s** |

The last two fill their tier within the first second. In the third, the stall log shows appends that fail on full devices. In
the fourth, all 14 beamlines wait together at the start, probably because no freeing rate has been measured yet and even the
smallest part takes seconds of the minimum rate. The next section fixes both.

## A tier that fills within a second

`SuddenFillTest` runs those two loads on 16 simulated servers at 10+4. Its network is faster than any real one, which
exposed the cause: the manager looked at bytes in flight only after the *stored* level had passed the watermark, and gates
kept granting while their reports travelled. Flash reached 96%, with some devices full, and a backlog limit of 134 MB was
overshot to 392 MB. The stall was then the time until a whole chunk had drained (4.8 s).

| Load | Longest stall before | After | Highest level before | After |
|---|---|---|---|---|
| Flash, 16 writers | 1.0 s | 0.52 s | Not recorded | 84% |
| Flash, 56 writers | 7.0 s | 0.56 s | 97% | 82% |
| Backlog, 16 writers | 2.0 s | 0.64 s | Not recorded | 120 MB |
| Backlog, 56 writers | 2.1 s | 0.64 s | 392 MB | 122 MB |

Four changes went in together and were not measured one by one:

- Bytes in flight count towards the watermark and shrink the reserves, less what the tier frees in 0.5 s. Without that
  deduction a fast tier, whose flight is as large as its flash, would be paced all the time.
- A gate admits at most 1/32 of the remaining space, plus 0.1 s of the freeing rate, between two answers of the manager.
  It waits 50 ms at most, so these are not the credits that were rejected above: a lost manager stops nobody.
- Writers get 3% of the tier at a rate that decays in 5 s, because nothing has been freed yet that could be measured. A
  permanent floor was rejected on paper: 1/30 of the remaining space a second would move the campus's level from 80% to 91%.
- Parts take 0.25 s of a share instead of 0.5 s, and may be as small as 1 KiB. `SmallSharesProgressSteadilyAndStoreIntactFiles`
  went from 1.2 s to 0.59 s.

At first a beamline that was not paced skipped the wait for the manager while another one was paced. In a sudden fill that is
nearly every beamline, so the result depended on timing: after unrelated changes, 56 writers stored 176 MB in 250 ms and the
backlog reached 142 MB. With the wait for all, they store 134 MB and it reaches 104 MB.

The cost: in the 40 s after the fill, 16 writers on flash progress at 4.1 MB/s instead of 4.5 (56 writers: 4.2 instead of
3.3). The files close no sooner; only the stall is gone.

## Open segments that fill flash

200 datasets at 55 MB/s stalled for 4.6 s on real servers whose flash holds 110 full segments: no segment filled, so none
drained, until the pause had idled them for the 5 s after which a segment is sealed. Pacing cannot help, since slower
writers keep segments open for longer.

Each shard leader now sums the open chunks in the loads that it has for placement, and seals early. Nothing changes below
40%, so a site with few datasets keeps full segments. A fixed smaller segment would cost every site metadata and seeks.

| Datasets (`OpenSegmentsTest`, 55 MB/s; 16 s before, 10 s after) | Longest stall before | After | Highest flash level before | After |
|---|---|---|---|---|
| 200 | 0.11 s | 0.01 s | 86% | 58% |
| 800 | 2.7 s | 0.01 s | 93% | 49% |
| 2,000 | 0.01 s | 0.01 s | 81% | 47% |

The first rule sealed segments of at least the mean size of an open chunk. It passed in the simulator and did nothing on
real servers, where flash still rose to 89%. By the code, the mean counts allocated units, and datasets that are written in
turn are all a little shorter than that. The test now asserts the level as well. Sealing every segment above half the mean
worked, but all writers then opened new segments at once, so a round seals only the excess, longest first.

Not built: refusing a segment's next extension, which would spare its writer a repeated append. It cannot reach a writer
that is too slow to need an extension, so sealing would be needed as well.

Real processes, 16 servers, `--failure-timeout 1s`, one run each of 12 to 20 s:

| `bench ingest` | Longest stall | Highest sample | Load average |
|---|---|---|---|
| 200 datasets, 55 MB/s, 128 KiB files, `--flash-size 64MiB`; sealing every segment above half the mean | 0.75 s | 55% | 64 |
| The same, sealing only the excess | 0.06 s | 57% | 48 |
| 2,000 datasets | 0.25 s | 45% | 55 |
| 16 writers at full speed, `--backlog-limit 134MB --wan-rate 10MB/s` | 0.64 s | 122 MB | 116 |

The sudden fill of flash did not reproduce on that busy machine: the old code stalled for only 1.0 s, at a load average of 84.

## Large files of quiet beamlines

A file of 64 MB exceeded the bucket of 7 s, and took 22 s at the fair share of 2.95 MB/s. A larger bucket was rejected without
being built: the greedy beamlines would have it full when throttling begins, and overshoot the setpoint together. The reserve
refills only at the share of the *freeing* rate, so they use it up between the watermark and the setpoint. It is bounded by
half of the space below the refusal level: 720 MB on the stand-in, but only 40 to 70 MB at a tenth of its flash, where a
quiet beamline's largest file still took 15 s. The price is an admitted rate that varies more in 10 s windows: 22.0 to 31.2
MB/s, against 24.4 to 30.9.

In the campus run, the beamlines at 94%, 78% and 67% of their share still had a p99 of 1.2 to 4.1 s. At 94%, a reserve of
177 MB refills at 0.18 MB/s, and a few large files in a row empty it. A new manager also started every bucket empty and every
freeing rate unknown. Now a reserve can grow to 300 s, and the gates hand their state to a new manager with their demands.
In `BeamlinesUnderTheirShareAreNotDelayedAcrossManagerChanges`, no file of the ten quiet beamlines is delayed in ten minutes
with three changes of manager. Two attempts failed:

| Attempt | Result |
|---|---|
| Reserves start at 300 s | The greedy beamlines spent theirs past the setpoint, and the site then admitted 26.3 MB/s instead of 28 for two minutes. They start at 60 s |
| A new manager counted its start as a sudden fill | Each change of manager let greedy beamlines add 1.4% to the flash level, which shrank everyone's reserve |

## Guaranteed rates

A guarantee is added to the weighted share instead of being its floor, so the existing max-min division runs unchanged on
the demand that the guarantees leave. An unused guarantee costs nothing, so it needs no start and end time.

It is checked against the configured disks, not the measured drain rate: drain is measured only while it is saturated, and
a guarantee is set before the beamtime. 41 MB/s for each disk is the campus's 28 GB/s at 10+4 on 960 disks.

The first version took guarantees from the permitted rate alone. Above the setpoint that falls to half of the drain rate, so other
beamlines could have cut a valid guarantee by filling flash. Now only the rates beyond the guarantees fall.

## Buckets that are larger than the free space

On real processes with a drain of 50 MB/s and 560 MB of flash, a burst took flash to 94%, appends failed on full devices, and writers
stalled for 1.3 s. `SuddenFillTest` had missed it, because its drain is 5 MB/s; with the faster one it reached 94% too. The buckets hold
7 s of the permitted rate, a third of that flash even at the lowest rate. They shrank with the share, but a shrinking bucket
stayed full, so what a beamline had spent during the fill was forgiven. Keeping the deficit instead gives 87 to 89%, and 86 to 88% with the same rule for the reserve.

Doing that at every size was wrong: the share fluctuates, and the beamline at 94% of its share in
`BeamlinesUnderTheirShareAreNotDelayedAcrossManagerChanges` was paced. It applied only while 7 s of the sustained rate exceeded half of the free space.

That still reached 89% in some seeds. A trace showed that no beamline was paced before 79% was committed: each had a bucket of its own, and
nothing bounded their sum. One rule now replaces both: once the unpaced beamlines together are ahead of their shares by half of the space below
the refusal level, those with more than an equal part are paced. With 56 writers, the gates' windows then admitted another 200 MB within 4 ms,
because they were sized from the space up to 100%.

| Highest sample (every 250 ms), virtual time | 16 writers | 56 writers | Longest stall |
|---|---|---|---|
| Buckets keep their deficit; seeds 1 to 8 | 81 to 87% | 84 to 89% | 0.90 s |
| The sum of the bursts is bounded; seeds 1 to 4 | 78 to 79% | 83 to 86% | 0.60 s |
| Also windows from the space below the refusal level; seeds 1 to 8 | 77 to 80% | 78 to 83% | 0.70 s |

| Attempt | Result |
|---|---|
| The largest burst counts in full | It had also shrunk the free space, so a quiet beamline's file of 48 MB took 2.6 s. It counts half |
| Every beamline keeps a burst of 1 s of its share | That is more than a tier of 1 GB at 4 GB/s holds: a stall of 103 ms in the model, and 89 ms with a cap of 8 MB |
| Windows from the space below the setpoint | 77 to 82%, no better, and at the setpoint a large site's gates would wait for the manager after every few grants |
| Grants from the space that is not yet promised | No change |

## A new gate without a manager

On real processes, a throttled beamline stalled for 0.73 and 1.12 s when the manager was killed. The probable cause is that the same server led its shard: the
next leader's gate has almost no share, and used a quarter of the site's only after 1 s. A model test reproduced that wait. A gate that has missed
two heartbeats now grants a part every 500 ms, sized so that its rate stays at that quarter.

## Refusals

| Finding | Decision |
|---|---|
| Only clients refused new files, so one that ignored a refusal went on to the hard limits | Shards refuse a file's first commit. Refusing at once would fail files that were opened earlier and have committed nothing, so clients register those as drafts, and shards wait 20 failure timeouts. The refusal goes through the log, so a retry still gets its first outcome (I9). One endless open file cannot be told from an honest one, and still stops only at the hard limits |
| 1,500 segments a second of 100 bytes each were refused as "not draining", while 500 chunks a second drained on each server | The stall test counts allocated space, and the two-minute rule needs less than 5% of the tier freed |
| A refusal for full flash takes 25 s | Unchanged. The stand-in's working drain needs 10 s for its first chunk, and an idle segment 5 s to be sealed, so a much shorter time would refuse where I12 demands a delay. The 25 s run from a level of 60%: in the model, 24 GB of flash without any drain is refused after a longest stall of 44 ms |

## Admission as built

A level is the used fraction of a tier. For flash and capacity it is the mean over the live servers, or the level of the
fullest of the k+m emptiest servers if that is higher. Reserves are excluded, and capacity includes undrained data.

A tier that stays above its refusal level for two minutes and frees less than 5% of its size also causes a refusal. Freed
flash is counted in allocated space, so tiny segments that outrun the drain are delayed too. Only a primary has a backlog limit.
At a replica, full tiers slow the replicator like any other writer, which raises the primary's backlog.

Between the watermark and the setpoint, the permitted rate falls from many times the measured drain or replication rate
to that rate. Above the setpoint it falls further, to half of it. Data that is admitted and not yet stored counts too.
After a tier has filled suddenly, writers get 3% of its size over the next seconds, until its freeing rate is known.

Open chunks cannot drain, so those beyond 45% of flash do not lower the rate. Shard leaders seal segments early instead:
those without a writer once open chunks take 40% of flash, and the longest of the others at 50%. Many active datasets
therefore get smaller segments, and no delay.

A drain that has stopped is told from a slow one after 25 s. Flash that takes longer than that to fill from 60% to 86%,
as the campus's does, is refused without any wait. On a smaller tier, writers wait for the rest of that time.

The permitted rate is divided max-min fairly between beamlines, in proportion to their `weight`. The number of writers
or datasets makes no difference. A beamline is paced only when it has used up both of these allowances:

| Allowance | Size | Refills at |
|---|---|---|
| Burst | 7 s of its share | Its share of the permitted rate |
| Reserve, which lets a quiet beamline write a large file at full speed | 60 s of its share at first, 300 s once saved up, and at most half of the space below the refusal level | Its share of the drain or replication rate |

If the beamlines together get ahead of their shares by half of the space below the refusal level, those that are furthest ahead lose both.

A row (2.6 MB at 10+4) that takes more than 0.25 s of a beamline's share is granted and appended in parts, of 1 KiB or more.
A paced beamline therefore makes durable progress several times a second. Its files still close only at its share's rate.

Guarantees get at most 95% of the permitted rate or, if higher, of the measured freeing rate. If that is too little, because more hardware has failed or the backlog
is full behind a slower WAN, they shrink in proportion, and the status shows a share below the guarantee. They do not
prevent a refusal.

```
chunk stores, shard leaders --heartbeat: levels, freed bytes, demands--> manager (AdmissionController)
writer --OpenSegment, ExtendSegment--> shard leader's gate (GatePacer) <--shares, refusals--
writer --appends within the granted capability--> chunk servers
```

- Chunk servers accept only what a capability covers, so a client that does not pace gains nothing.
- Clients refuse new files at create, and give their open files a draft. From 20 failure timeouts into a refusal, shards
  also refuse the first commit of any other file. A client that keeps extending an open file stops at the limits above.
- A beamline's share goes to the gates at which its writers wait, in turn. A row that has begun goes first.
- A gate reports early once it has admitted 1/32 of the remaining space, so feedback keeps up with any rate.
  Unless the tier is freed about as fast, it then waits up to 50 ms for the answer.
- The manager polls all servers whenever 1/8 of the remaining capacity has been admitted.
- A small flash tier can fill between two heartbeats. Each gate therefore also watches its own server's flash: it pauses
  grants for new files at 88% (for capacity, at 96%), and stops pacing below the watermark.
- Without a manager the last shares hold, each gate grants at least a quarter of a share, and the pause still protects the tiers. A new manager learns from the gates
  who was paced and at which rates the tiers were freed, so its start delays no other beamline.
