# A loop of its own for the metadata

## Problem

RocksDB's reads and writes are synchronous calls. A full store mostly misses its caches, and a write stall or the reopening of a damaged store can take seconds. On the loop that also admits appends and sends heartbeats, each such call delayed all ingest of the server, and a long one had it marked down.

## Options

| Option | Judgement |
|---|---|
| Asynchronous reads on worker threads | Not built. The state machine and every read method rely on a state that changes only at a suspension, so each read would need a revalidation |
| A second port for the metadata loop | Not built. It would save two messages for each call, but changes the cluster map and divides `rpc_memory` and `max_connections` |
| One RPC server, which forwards calls to a metadata loop | Built. No format changes, and authorization and limits stay in one place |

Without I/O loops there is no metadata loop. A default-constructed `LoopChannel` calls its function directly, so both arrangements run the same code, and the simulator mixes them in each site.

## Rules between the loops

| Concern | Rule |
|---|---|
| Order | Calls and maps travel through one queue. A new map is posted before any call that arrives after it |
| Change of role | Acknowledged only after the metadata loop has the map |
| Revocation | The main loop looks up the key of every call. The metadata loop has only the cluster secrets, so it has nothing to update |
| Read check | It is a call to the chunk stores, and never involves a follower's metadata loop. The chunk statuses in a shard heartbeat are read after the request arrives, and the replicas' statuses after them |
| Audit log | Each call carries it. The former thread-local pointer would have been null on the new thread, and deletions would have gone to the ordinary log |
| Memory | Calls that have not started may take a sixteenth of `rpc_memory`. Further ones are refused, because they would take the memory of small appends and pings |
| Blocked metadata loop | A server heartbeat waits 20 ms for the shard summaries, and then uses the previous ones; after one failure timeout, none. After 20 failure timeouts the heartbeats stop |
| Hung main loop | The leaders stop their shard heartbeats |
| Refusals | Every new file asks for the refusals that are 20 failure timeouts old. If there was none at all more recently than that, the answer is known without a message |
| Construction, shutdown | The main loop blocks while the metadata loop creates or destroys its services. Both channels close first, because the chunk store and the gate end before the main loop does |

The hung main loop was not among the foreseen hazards. A leader's own connections keep working, so its followers see a healthy leader that no client can reach. In the simulator, a write then waited 4.4 s; with the rule it completes within 2.5 s. The first version of that test allowed 5 s, and its mutation survived.

Key replication, the fence and the changes of role are tasks of the manager. They stay on the main loop (`PeerSiteService`), which was simpler than proxies of `ActiveManager`.

## Measurements

Five servers at 2+3 with five I/O loops each, 2 KiB files, `bench ingest --defer-read` and `bench read` with two client threads. Three alternating runs of 1 to 2 s, on 32 cores with a load average of 68 to 76, so every wake-up of a thread is slow and only the ratios mean anything. "Before" has the I/O loops. "After" also has unrelated changes of the client and of placement.

| | Before | After |
|---|---|---|
| 1,024 writers, files/s | 19,070; 14,844; 16,424 | 28,910; 25,766; 24,423 |
| Their server CPU, µs for each file | 131; 133; 127 | 152; 149; 128 |
| 1,024 readers, files/s | 10,826; 12,732; 13,342 | 13,266; 15,938; 11,929 |
| One writer, files/s | 534; 619; 485 | 498; 609; 380 |
| One reader, files/s | 921; 1,005; 1,057 | 831; 856; 643 |
| Idle server, % of one core | 1.9; 1.7; 1.3 | 2.7; 2.5; 2.1 |

Many small files gain, because the leader no longer shares a thread with its clients' sockets and its own log appends. A single client and an idle server lose: each call wakes two more threads. Only the second port would remove that.

An idle server first woke its main and metadata threads 440 times a second, against 165 before. A shard heartbeat went to the metadata loop, back for the chunk statuses, and there and back again. Reading the statuses as the request passes the main loop left 335.

## Races

ThreadSanitizer found none in the project's code, with ingest, reads, S3 over TLS, the mount, repair, replication and restarts on two sites. All of its reports were within Debian's RocksDB, whose atomics it cannot see. `called_from_lib` does not suppress those that involve `operator delete`; `race:librocksdb.so` does.
