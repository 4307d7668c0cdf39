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

## Not solved

The main loop still serves calls in the order of arrival. Each client with a call outstanding asks the leader for its shards twice in a failure timeout, so 10,000 separate clients of one server would make 40,000 such calls a second. That was not measured: the 10,000 followers above share four clients.
