# 100 million files, and a full server's chunks

[Earlier measurements](earlier-measurements.md#large-namespace) has the figures, and [sizing](../docs/sizing.md#metadata) the extrapolation.

## The load

`bench ingest` keeps a history of every write, which 100 million files do not allow, so `bench fill` derives names and
contents from an index. Files of 100 B instead of empty ones give each record an extent with its 14 checksums, as a 2 MB file has.
40 two-core servers took 195,000 files a second at first and 110,000 after 70 million, when compaction used the second core.

## A restarted server was silent for 7 and 24 s

Five of seven restarts took 1.3 to 2.1 s, and two took 9.0 and 26.5 s.

| Guess | Evidence against it |
|---|---|
| Opening RocksDB | Its log showed 30 to 60 ms |
| Recovering the open log chunks | Eight further restarts listened after 0.17 to 0.32 s |
| The etcd client, which had just changed and logged a lost quorum | The manager's log showed the server reconciling at once, and then down: its whole event loop had stopped |

Request ids expire 11 minutes after their use. An expiry command is a few keys, and makes a replica read and erase up to 1,000
records. Such commands do not fill a log segment, so nothing flushes them, and a restart replays minutes of them with cold
caches. Followers yielded after 32 KiB of log, which bounded nothing here, and all 32 replicas of a server did so in the same turn of the loop.

Now a batch ends after a number of written keys, a server applies one batch in each turn, and an expiry command is an eighth of the size.
Flushing after a number of erased keys would also shorten the replay, but a server that stays responsive does not need it.

The large site was gone by then. Two sites of six two-core servers (2+4, 38 shards) with 11.7 million files give a server 32 replicas
and about four fifths of the files of a server of the large site. One server was restarted three times in each while request ids expired:

| Code | Until it was up, s | Marked down again meanwhile |
|---|---|---|
| Before | 9.6, 4.6, 5.9 | Every time |
| After, with 50 minutes of other changes | 1.7, 1.0, 1.3 | Never |

The same change was meant to help [the file rate](file-rate.md#followers-delayed-appends).

## 1.26 million chunks on one server

One file in each of 1.29 million datasets, on 15 servers, gives a server as many chunks and segment records as one of the campus has.

| Finding | State |
|---|---|
| The first two attempts ended with "the flash tier is full and is not draining", while it was draining | 1,500 tiny segments a second outran the drain. Admission counts user bytes, and flash fills by allocation units, so it refused where it should have delayed. The third attempt waited by itself. Commit `d6c4920` then changed admission to count allocated space; this load was not repeated with it |
| The manager needs 7 to 8 s to learn the segments of a failed server, 6 µs each | Now 1.3 s, [below](#learning-a-dead-servers-segments) |
| Reading the journals takes 9 s, and the comparison 14 s | Left. At 400,000 chunks, a quarter of the time went into inserting chunks in random order into two ordered maps |

The reconciler needed no change: it kept the server responsive, and status calls took at most 0.5 s meanwhile.

### Learning a dead server's segments

The guess was that parsing 14 messages for each segment dominates, and that a packed reply is the next step. A throwaway program fed
1.26 million segments in pages of 64 to the real parser and scheduler, on a busy machine. CPU seconds, alternating:

| | Parsing and freeing | Scheduler |
|---|---|---|
| Device index in a `std::map` | 0.56, 0.70, 0.84 | 1.70, 1.81, 1.86 |
| In a hash table | 0.67, 0.81, 0.61 | 1.02, 1.13, 0.93 |

So the lookup of each chunk's device cost more than parsing, and the packed reply was not built. From reading the code: the periodic
refresh was scheduled while no segment was tracked, so within 5 s it began to read every listed segment a second time. Its period now
follows the present count. That gain is unmeasured.

A target of 1 s leaves 0.8 µs for each segment, so the packed reply was built after all. `segment_listing_benchmark` has 8 racks of 5 servers and
1.31 million segments. CPU seconds of the manager, at a load average of 100:

| Step | Nested messages | Packed arrays |
|---|---|---|
| The scheduler as it was | 2.27 | 1.22, 1.31 |
| An insertion hint, a cheaper device hash, and a linear count of the largest rack; profile shares before: 16, 9 and 8 parts of 42 | 1.32, 1.32 | 0.59, 0.65, 1.09 |

A leader scans its segment table between the indexed ids instead of looking each up, and needs 0.18 to 0.23 s for its 32,000 with an empty
bucket cache. Verified lookups cost [12 µs](verifying-metadata-stores.md), which would be 0.4 s. Pages have 256 segments instead of 64.

On 15 eight-core machines with devices in memory and 1.34 million segments, the manager's server was killed while a client polled the status:

| State of the site | From the server being marked down until the new manager had all its segments |
|---|---|
| Idle | **1.28 s** for 1.24 million; 99% after 1.05 s. One run, so the target is missed narrowly |
| 9 s after the fill, with undrained flash and busy metadata threads | 17.5 s. 22 shards gave no answer for 15 s, until after that server had restarted. Not traced; probably their followers had a long log to apply before a takeover |

Counting the segments that miss only this server, and listing them later, would not depend on the processor. It was not built: after the loss
of a rack, two thirds of the segments miss two chunks and must be listed anyway.
