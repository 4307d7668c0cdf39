# Replication on loaded servers

## Problem

On [2 x 40 separate machines](where-the-time-goes-on-separate-machines.md), replication stayed near 1.0 GB/s with a backlog of over 10 GB, while North was 46% idle and the links were not limited. The one known cause explained a third of the gap: a delegated transfer ends after North's write, and the [window](sharing-the-wan.md) took that time for a queue on the links.

## The model

`replication_benchmark` runs the real services in the simulator: 2 x 40 servers at 10+4, 64 shards, 8 MiB chunks, and 15 GB of the schedule of `bench beamtime`, unpaced, in about 45 datasets. A server moves 250 MB/s, sent and received together, a client 1.2 GB/s, and a flash operation takes 2 to 4 ms. North's servers move 3.8 bytes for each byte, so the limit is 5.7 s. The files are zeros, which the devices do not store.

It replicated at about 0.8 GB/s, close to the real machines. But a host's frames wait in one queue, where TCP would share its rate, so the model overstates the delay at a busy server. It has no readers, and no limit of CPU. Every figure below is one run, with seed 1 unless stated, in virtual time.

## What the traces showed

- Reads took about 0.1 s and writes 0.3 to 0.5 s, so every window settled near its allowance, 12 MiB divided by 30 datasets.
- With the write time subtracted, a window still grew by only about 30% in a round trip of 0.4 s. Most datasets ended before they had a useful one.
- Each dataset gave 16 MiB to a server before it used the next, without knowing the others' choices. Some servers had 50 MiB while a third had nothing, and a row waits for the slowest of 14.
- Discovery and the dependency on the parent took 0.7 s for the first dataset and 0.4 s for a later one. No polling interval was on the path. Neither was changed.

## Changes

| | Remote-safe, s | Times the limit |
|---|---|---|
| Before | 24.2 | 4.25 |
| Only a | 17.9 | 3.14 |
| **All** | **10.2** | **1.79** |
| All but a: `CopyFiles` reports its write time, of which up to 0.8 s is no queue | 13.0 | 2.29 |
| All but b: the site's allowance is 0.3 s of its rate, from 12 to 768 MiB | 12.0 | 2.11 |
| All but c: a transfer from flash far below the target delay counts up to 2.5 times, so the window doubles in a round trip | 11.6 | 2.04 |
| All but d: a worker gets 4 MiB, instead of 16, before the next is used | 13.1 | 2.30 |

The last four rows, and the other cases below, also had pieces of at most 8 MiB from flash, with which all changes took 10.4 s.

Change b leaves links below 40 MB/s as they were. On faster ones the queue is at most the 0.5 s that 40 MB/s already had. All datasets get the same factor, so their shares stay proportional to their weights.

| Other cases | Before | After |
|---|---|---|
| 14 equal beamlines, with seed 2 and the final pieces, s | 18.5 | 11.3 |
| 3 GB on 16 fast servers, flash operations of 25 to 50 ms at North, s | 10.1 | 5.5; 7.6 without a |
| A backlog of 1 GB on links of 25 MB/s, s | 40.4 | 40.4 |
| A backlog of 3 GB on links of 200 MB/s, s | 15.4 | 15.3 |
| `backlog_benchmark` with 30% client load: 14 and 30 datasets on disk, GB/s | 23.1, 23.1 | 24.0, 22.3 |

**Costs.** The last file was acknowledged after 7.2 s instead of 7.1. The slowest lookup that North passed to the primary took 0.42 s (0.64 s with the smaller pieces) instead of 0.38. A dataset with 16 to 600 MiB in flight uses up to four times as many workers, and each writes its own segments.

## What failed, or was not built

| Option | Result |
|---|---|
| A constant target delay of 1 s | 16.7 s, and it would delay everything on slow links |
| Change b without an upper bound | The backlog on disk overflowed the read-ahead caches: 20.4 GB/s instead of 23.1 |
| Workers report their load from other datasets, which the leader adds for 1 s | 14.6 s, where the same code with neither it nor the smaller pieces took 15.4, and with d instead 12.1. The reports are one round trip old |
| Pieces of at most 8 MiB from flash, to load the workers more evenly | 10.4 s instead of 10.2, and four times as many drafts for large files |
| Up to 1.8 s of write time | No change |
| The lowest recent read latency as the links' queue | Not built. A dataset with more transfers sees a lower minimum, and would take the links from the others |
| Flash operations of 250 ms at North, as a reproduction | A write and its sync then exceed `failure_timeout`. North opens hardly any segment, before and after, and had not finished after 30 minutes |

## What stands in the way of 1.25

Ingest alone ends after 7.2 s, which is 1.26 times the limit, because one client has 30% of the bytes. The first second moves 0.4 GB, and the others 1.2 to 2.2 GB of a possible 2.6. North's servers are loaded unevenly: a segment stays on its 14 servers, and an earlier variant had eight servers marked slow in one run.

**Tests.** `ReplicationRateTest`, `TransferWindowTest` and `AllowanceFactorTest`. `BacklogTest` and `SlowLinkTest` are unchanged.
