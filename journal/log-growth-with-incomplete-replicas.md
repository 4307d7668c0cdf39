# The log grows while a replica is incomplete

A shard with m complete replicas cannot trim its log, and [stalled](bug-dead-follower-stalls-large-shard.md) at the log's limit until a seed ended. At full size, by calculation, the limit of 4 GiB lasts 26 minutes at 2.7 MB/s, and seeding an empty server takes 2.3 hours.

## Options

| Option | Result |
|---|---|
| Trim below what m replicas have flushed | Rejected. A stopped replica and the log together are a full copy, which this destroys: at m = 3, two state directories and a crash then leave none. It would not help either, because a seed needs the log from its snapshot on |
| Drain closed log segments to disk | Not built. It needs a second kind of log chunk |
| Lend the shard the log space that the other shards do not use | Chosen |

## The rule

The limits of all shards already add up to half of the flash, but a trimmed log uses an eighth to a quarter of its limit. Each heartbeat reply now says how much flash all logs occupy on that server, and its budget, which is that half. The leader looks at the servers of its open log segment:

| Replies | Ingest waits |
|---|---|
| One is at its budget | While the closed log segments exceed a third of the limit; otherwise at the limit |
| All are below it, and a replica is incomplete | At 128 log segments and 128 more of eight times the size: 36 GiB at full size, or about four hours at 2.7 MB/s |
| Otherwise, as with a server of 0.6.0 | At the limit |

The larger limit stays until the log is trimmed below a third of the normal one. Otherwise ingest would stop when the replica becomes complete, although it has yet to apply the log. For the same reason a new leader starts with it.

The third counts closed log segments only, as the early replacement of a failed replica does. With the open one included, a shard could wait for a replacement that would not start before `repair_grace`.

## Safety

The rule changes only when `LogWriter` appends a command, and where a log segment ends. Neither is an input of the protocol's safety: an entry is still committed on all m+1 chunks, `get_trimmable_position` is unchanged, and a closed log segment that loses a chunk is still copied. So at every moment the state below the trim position was flushed by m+1 replicas, and the log above it has m+1 chunks, as before. A wrong or late report costs flash or time, never data. The record's format is unchanged, and version 0.6.0 accepts a chain of any length; if it takes over a long log, it waits until the log is trimmed.

The flash that logs occupy is bounded by the budget, a third of each other shard's limit, the quarter for users' deletions, and what is written during one heartbeat.

## What remains

Ingest still waits if a seed outlasts the budget or the longest chain. If all shards of a server are equally busy and incomplete, there is no unused space to lend.

A large log made its leader send heartbeats ten times as often, to trim sooner. That could now last for hours with 256 chunks in each heartbeat, so it applies only while m+1 replicas are complete.
