# A full state directory

## Problem

A server whose state directory was full aborted, and again at every restart. The cause was an assertion in RocksDB's
file writer: after one failed write to its `LOG` file, the next message to that file ends the process. Behind it lay a
second fault. A failed flush makes the whole store unusable, and reopening it needs space, so full directories on all
servers would have ended all reads.

## Decisions

| Part | Decision | Why |
|---|---|---|
| RocksDB's log | Forwarded to the server's log | No file, no assertion |
| Flush | Not attempted without space for the memtables | The store has no write-ahead log; the shard log on flash holds the changes, and is just not trimmed |
| Fewer than m full servers | A refused flush counts as stalled | The existing rule for a hung flush then moves the replicas, and ingest continues |
| m or more | The site refuses writes, and a refused flush does not count as stalled | Otherwise every leader would give up its shard, with no server to take it |
| Start | A preallocated file of 4 MiB, released 1 MiB at a time | RocksDB writes a manifest when it opens, and etcd commits a takeover. Steps, because a program that is still writing takes whatever is freed |
| Audit log | A partial line is truncated | It would corrupt the next record |

The pid file and the server's log already tolerated failed writes.

## A wrong first design

At first a refused flush only returned an error. The replica then looked healthy for ever, and a log is trimmed only to
the flushed position of m+1 replicas, so one full server would in the end have stalled its shards.

## What remains

If another program takes the reserve too, a restarted server cannot open its store or run its etcd member until space
returns. It still serves chunks, and its replicas move. `tests/cluster/test_full_state_directory.py` covers that on one
server; on all servers it covers a restart with the reserve, and reads without it.

## As built

A state directory counts as full when its file system has less than half of `metadata_memory` plus 8 MiB available.
`paldera status` then names the server, and counts it in `full_state_directory_count`.

| Full directories | Effect |
|---|---|
| Fewer than m | Ingest continues. The server still stores and serves chunks; shard replicas that it cannot flush move to other servers |
| m or more | All writes of file data are refused, with the cause `state`. Reads and deletions continue, from memory and the shard logs |

Both end by themselves when space returns. A server holds 4 MiB in the file `reserve`, and gives them up in steps so that
it can start in a full directory. If another program takes that space too, running shards keep serving reads, but a
restarted server's replicas wait for space. Audit records that do not fit go to the server's log.
