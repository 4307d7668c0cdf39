# Scheduling reads behind commits

## Problem

Reads, commits and shard heartbeats shared the FIFO ready queue of the [metadata loop](metadata-loop.md). A read check releases all waiting reads at once, and the loop polls only between batches, so 300 listings of 2.5 ms a page kept it from polling for longer than a failure timeout. The shard lost its leader, and the crowd followed it to the next one. Separately, idle connections never closed, so readers with many keys could take all of `max_connections`.

## Options

| Option | Judgement |
|---|---|
| Bound the reads in progress, and refuse the rest with a delay | Not built. Clients of 0.6.0 retry within 32 ms and search for a leader each time, so refusals cost more than a queue. A long poll would also hold its permit while it does nothing |
| Priorities in the ready queue of every loop | Not built. A commit is a chain of tasks and messages that would each have to inherit the priority, and the chunk path would pay for it |
| Reads on other threads | Not built, for [the earlier reason](metadata-loop.md#options) |
| Fair queueing by measured cost | Not built. A turn that the kernel preempts would be charged to its key. Turns of a bounded size need only round robin |
| Reads wait for turns, and everything else runs as before | Built: `ReadScheduler` |

## As built

- A read waits for a turn after its read check, and before each further slice. Reading later than the check is safe, because the state only advances and the leadership is checked again.
- A round gives each of three classes 200 µs, and at least one turn. A timer then lets the loop poll. A close passes the loop about four times, so it waits for about four rounds. An idle loop starts a read without a timer.
- On a loop that commits saturate, 200 µs between long batches would starve the reads, including the lookup before each create of a mount. So the writers' lookups get as much time as the other work took, and each other class a quarter of it, up to 5 ms.
- Lookups get 5 ms [while nothing is ingested](#the-cost-for-small-files).
- A listing keeps its snapshot across turns, and goes to the front of its key's queue, so a key has one incomplete page in memory. After 2 s a page ends early: 50,000 listings then wait for 50,000 turns, not pages.
- A page of events is never suspended, because a rollback could replace the history in the middle of it. It is short instead, but only while other scans wait. It first ended 128 sequence numbers after its start, and so was empty within the gap of a trimmed history; it now counts events.
- Staged entries have no snapshot, so their turn still covers 1,024 keys. So do the turns of `SlicedScanner`.
- Replication's `ReadEvents` takes no turns.
- Keys without a write grant may hold 7/8 of the memory for clients' messages. Beyond that their connections are not read, so a long queue of reads cannot block a commit on the main loop.
- At `max_connections`, a new connection closes those without a call for 5 s, oldest first. A reserve for writers alone would not help, because many users have a write grant somewhere; it only covers readers that are all active. An idle timeout would make every detector reconnect before each scan.

## Measurements

`tools/measure_readers.py`, with 16 servers on 6 cores. The machine's load average was 100 to 150 and other processes used these cores, so the p99 without readers varied from 4 to 12 ms. One run of 0.6.0 and three of the scheduler; no write failed in either.

| Load | 0.6.0: stall, p99 in ms | Shards with a new leader | Scheduler: stall, p99 in ms |
|---|---|---|---|
| 300 listings of 100,000 files | 4,793; 5,749 | 5 | 44 to 59; 31 to 48 |
| 1,000 followers replay them | 3,202; 3,491 | 2 | 49 to 76; 38 to 92 |
| 10,000 live followers | 4,173; 4,978 | 2 | 16 to 27; 8 to 16 |
| 4,800 concurrent opens | 444; 558 | 3 | 28 to 47; 18 to 36 |

The first version woke each read through the ready queue. On a server without a metadata loop, a connection's sender then ran after every turn, and responses lost their batching. The scheduler now resumes a read directly. Files/s of `paldera bench read` with 1,024 readers and no ingest, as means of six alternating runs on one cluster with a temporary switch; separate clusters differed by 25% and decided nothing:

| Variant | No turns | Budget of 200 µs | Of 5 ms |
|---|---|---|---|
| Through the ready queue, with a metadata loop | 11,200 | 11,000 | 11,000 |
| The same without one | 13,000 | 10,300 | 10,900 |
| Resumed directly, without one | 11,100 | 10,900 | 11,300 |

A shard's epoch is no count of takeovers, as the first version of the tool assumed: it also rises with each new log segment.

## The cost for small files

On idle cores, the turns [cost 35%](cost-of-the-fixes.md) of the rate of small-file reads, on servers without a metadata loop. The busy machine above had hidden that. A temporary switch changed the lookups' minimum budget between reads of the same 30,000 files, on three clusters:

| Budget | 1,000 files/s | All servers' µs for each file |
|---|---|---|
| Version 0.6.0, twice on each cluster | 23.9, 23.8; 21.4, 23.6; 20.2, 20.8 | 216 to 260 |
| No turns | 21.2, 22.7, 22.1 | 228 to 238 |
| 200 µs, first and last | 16.5, 18.1; 18.3, 17.9; 15.3, 18.0 | 321 to 377 |
| 500 µs | 18.7, 17.2, 16.0 | 316 to 359 |
| 2 ms | 21.6, 21.5, 18.4 | 258 to 295 |
| 5 ms | 22.6, 23.6, 21.5 | 232 to 248 |

So neither the queue nor the accounting of readers' memory costs anything measurable, and running lookups inline for 500 µs would not have helped. The length of a round does. Most of the extra time is spent outside the leader, which suggests that the chunk reads after the lookups lose their batching too.

A constant 5 ms would add about four such rounds to a close, and was not built. Heartbeats tolerate it. So lookups have 5 ms, except within 1 s of an ingest command on their loop. Three alternating runs of `measure_one_dataset.py closes --files 150000`:

| | Before | After |
|---|---|---|
| Reads, 1,000/s | 10.5, 11.7, 11.0 | 17.2, 19.4, 17.4 |
| Closes, 1,000/s | 46.3, 53.8, 57.1 | 56.1, 55.3, 52.5 |

One run of `measure_readers.py` afterwards had no failure or change of leader:

| Readers | Longest stall; close p50; p99, in ms |
|---|---|
| None | 11; 2.2; 3.9 |
| 300 listings | 94; 2.8; 55 |
| 1,000 replays | 52; 3.0; 19 |
| 10,000 live followers | 11; 3.2; 6.0 |
| 4,800 opens | 11; 2.9; 7.3 |

The listings' stall is above the earlier 49 to 63 ms, although the budget of scans is unchanged. The cost for small files remains while the leader closes files, where the short rounds are needed. Without a metadata loop, a crowd of lookups can now delay the chunk appends for other servers' shards by a round of 5 ms for each of the two classes; that was not measured.

## Not solved

The main loop still serves calls in the order of arrival. Each client with a call outstanding asks the leader for its shards twice in a failure timeout, so 10,000 separate clients of one server would make 40,000 such calls a second. That was not measured: the 10,000 followers above share four clients.
