# Bounding a server's memory

## Problem

Each connection had its own limits, 128 MiB of requests and 64 MiB of responses, so memory grew with the number of clients. Pipelined
flash reads had no limit at all. `tools/benchmark.py overload` pauses 16,000 readers for 80% of the time, on five servers.

| Code | Peak resident memory of a server | Machine |
|---|---|---|
| `63912ff` | 1,753 MB | Shared |
| With the budgets of the first round | 615, 616, 618 MB | Shared |
| The same | 525 MB | Idle |

## Options

These were weighed by reasoning, except for the last.

| Option | Why not |
|---|---|
| One budget for all requests | A commit that holds it waits for a log append on another server, whose budget is full of commits |
| Reserve a response's memory before the read | Reads that wait for one slow disk would hold it all, and block reads from flash |
| One budget for all requests of clients | Built. Pings waited behind large appends, so clients declared the server silent, and 25 of 40 calls in the unit test failed |

## Choice

Requests reserve memory before their bytes are read, from one of three budgets. Responses are charged when they are ready, and
replaced by a retryable error if they do not fit. A connection is closed for not reading only while memory is short.

The first version closed connections whose handshake was queued, because a new account had no time of last progress. The
overload run found it, as writers that stalled for 2 s.

## Second round: keys, connections and servers

The first round left three things that grew with the number of clients: a gateway had a budget for each access key, connections were
limited only by descriptors, and small requests of servers only for each connection. `tools/benchmark.py gateway-overload` gives one gateway
1,200 paused downloads of 300 keys, then 1,200 paused uploads of 100 keys and 6,000 idle connections. Three alternating runs, at a load average of 16 to 48:

| Figure | `567e0a6` | `d3da861` |
|---|---|---|
| Peak resident memory after the downloads, MB | 5,164, 5,159, 5,157 | 444, 434, 442 |
| After everything | 6,217, 6,313, 6,191 | 713, 686, 699 |
| Slowest 2 MiB upload of another key during the paused downloads, s | 24.5, 25.1, 20.4 | 1.6, 2.8, 1.4 |
| Slowest 2 MiB download, s | 47.2, 47.4, 49.8 | 2.4, 3.7, 2.6 |
| Slowest upload in the second step, s | 2.0, 2.3, 1.5 | 0.20, 0.10, 0.14 |
| `overload`, peak in MB, one run | 598 | 577 |

The old download waited in a FIFO queue of 512 that 16 keys could fill. The cause of the old 24 s upload was not examined; the gateway's thread was
fetching 5 GB then. The changes were measured together, not one by one. The RPC changes have no figure of their own: no local workload reaches their limits.

Cost, on an idle machine, three alternating runs of `tools/benchmark.py ingest s3 small-files --scale 0.6`:

| Rate | `567e0a6` | `d3da861` |
|---|---|---|
| Native ingest, GB/s | 7.09 (6.86 to 7.18) | 7.43 (7.31 to 7.47) |
| Ingest through S3, GB/s | 4.45 (4.13 to 4.53) | 4.45 (4.38 to 4.54) |
| 2 KiB files/s | 62,700 (60,600 to 69,500) | 60,600 (56,700 to 62,300) |

Nothing in the change should speed up native ingest, so that difference is not claimed. The small-file ranges overlap, but a loss of 3% is possible.
A later commit removed one coroutine frame for each request, and was not measured.

### Options

Only the chosen ones were built.

| Problem | Option | Outcome |
|---|---|---|
| Gateway | Divide a total by the number of keys | Needs resizing of clients in use, and a share of 300 keys is less than one transfer's rows |
| | Reserve a transfer's whole window before it starts | Cannot deadlock, but an upload's window is 84 MiB, and a long transfer never gives way |
| | Reserve one row or span at a time, from a `FairBudget` that the clients share | Chosen. A transfer waits only while it holds stored rows, which commit by themselves |
| Slow peers | Drop their buffers and read again later | Needs a second read path, and read-back for uploads |
| | End them while others wait | Chosen, as for RPC responses. A minimum rate, because a rule of no progress lets one byte a second hold a row |
| Small requests of servers | A budget for each method, with waiting | Still deadlocks: a connection that is not read blocks the log appends behind a commit |
| | One budget, with refusal | Commits would get log appends and heartbeats refused |
| | A share for each method, with refusal | Chosen. Reading never waits for a handler |
| Unauthenticated connections | Refuse past a limit | Idle sockets would lock servers out. The newest replaces the oldest instead |

The first fairness rule was only that a key leaves as much free as it holds. Keys that arrive one after another then take a half, a quarter and so on, and about ten
stalled keys exhaust any budget. Hence the last quarter for keys that hold nothing, and separate budgets for read-only keys.

A copy waits for its next span with an unfinished row, and for its next row with a span. Enough copies could hold both budgets and deadlock. This was found
by reading, before any test; copies now reserve a row of a third, smaller budget first.

### Also found by reading

- Responses that waited for `redirect_rate` were not charged, and responses under 4 KiB could accumulate without limit.
- An HTTP connection in a handler could not be replaced, so unauthenticated requests that did not read their error could occupy a gateway or the status port.
- A listing kept up to 32 KiB of attributes for each key, and one response for each directory level. A multipart upload loaded every repeated part. Every followed dataset kept 1 MiB.

## Abandoned requests

A request that timed out stayed in its send queue while the receiver answered pings but did not read, and its caller's budget was
already free for the retry. A frame that is partly written cannot be withdrawn, and a limit for each connection would again grow with
the number of keys. Each channel now counts what its queue holds beyond the calls in progress, and one that takes its thread's total
above 128 MiB is closed. Calls in progress never count, so load alone closes nothing. A unit test shows it; no run has reached the limit.

## Cost of all limits together

With the release of heap memory and the manager's changes, `60ba2a5` against `8408902`: four alternating runs on an idle machine, median and range.
The lowest figure of each column (3.60 and 2.50) came while the host withheld over 100 s of CPU time.

| | Before | After |
|---|---|---|
| 2 MiB files, GB/s | 6.47 (3.60 to 7.14) | 6.94 (6.50 to 7.24) |
| Sustained, GB/s | 4.68 (4.38 to 5.09) | 4.70 (2.50 to 4.95) |
| Sustained, CPU s/GB | 5.15 (5.05 to 5.27) | 5.33 (5.26 to 6.45) |
| 2 KiB files/s | 64,700 (55,200 to 73,200) | 61,800 (55,100 to 67,500) |

Only the 3% of sustained CPU time lies outside the earlier range.

## Limits

- The constants for connections in the sizing formula are calculated, not measured.
- Keys with a write grant share the upload budget, so many paused uploads can delay ingest by 2 s for each round of evictions.
- A wait for a directory with unreplicated losses walks it with pages that no budget covers.

The runs fill the response budget and the gateway's budgets for rows; the other limits are shown by tests alone, and that of feed tails by none.

## The limits as built

| Use | Limit | Beyond it |
|---|---|---|
| RocksDB | `metadata_memory` | Flushes and evictions |
| Small requests of clients | 1/8 of `rpc_memory` | The connection is not read |
| Payloads of 64 KiB or more | 1/16 of `rpc_memory` for clients, and 1/16 for servers | The same |
| Small requests of servers | 1/4 of `rpc_memory`, and 1/16 for messages that are being received | Errors that servers retry |
| Unsent responses | 5/16 of `rpc_memory` | Large responses become errors that clients retry; see [flow control](#connections-and-flow-control-as-built) |
| Responses that wait for `redirect_rate` | 1/8 of `rpc_memory` | Errors that clients retry |
| Sent requests that were abandoned before their receiver read them | 128 MiB for the server, and as much for its gateway | The connection is closed |
| Connections of clients | `max_connections` and [a reserve for admin keys](#connections-and-flow-control-as-built) | They are refused |
| S3 gateway | [`s3_memory` and `s3_max_connections`](../docs/s3.md#fairness) | Transfers wait; requests get 503 |
| Status port | 64 connections | The oldest is closed |
| Reads in progress | 32 MiB for each flash device, and two reads for each disk | Reads wait |
| Drain | 5 MiB for each disk | |
| Read-ahead | 1 GiB for replication, 256 MiB for clients | Reads go to the disk unchanged |
| Commands that wait for a shard's log | 64 MiB for each shard that the server leads | They are refused, and retried |
| Transfers at North | 256 MiB, and as much for other servers | They wait |
| Repair | Up to two slices of 8 MiB from each of k sources, for each of about 20 repairs | |
| Stored data | In proportion to the [stored chunks](../docs/sizing.md#metadata), the appends on flash, the open files (24 bytes for each row) and the datasets below a directory that is waited for | |

## The gateway's shares as built

All keys share `s3_memory` and `s3_max_connections`. One key gets at most half of each share below, and the last quarter is for keys that hold nothing yet (of the connections: fewer than four). When memory is released, the waiting key that holds the least goes first.

| Share of `s3_memory` | Holds | When it is used up |
|---|---|---|
| 3/8 | Uploads, one row at a time: 6 MiB at 10+4, from its first byte until its commit | Uploads wait |
| 1/4 | Downloads, one row at a time (3.5 MiB), read-ahead, and past events for feeds | Read-ahead stops, then downloads wait |
| 1/8 for read-only keys, 1/8 for the others | Requests in progress: 16 MiB for a listing, a request with an XML body or one that reads the parts of an upload, otherwise 512 KiB | Requests wait before they start |
| 1/16 | Copies, and comparisons of a repeated upload with the stored file | They wait |
| 1/16 | The newest messages of followed datasets | Followers read from the shard |

While requests wait for a share that is more than half used, the gateway ends the transfers of that kind whose peer takes over 2 s for 256 KiB. An upload gets 400 `RequestTimeout`, and a download ends short of its length. At other times a transfer may stall for 30 s.

| Share of `s3_max_connections` | For | Beyond it |
|---|---|---|
| 1/2 | Requests of read-only keys | 503 `SlowDown` |
| 3/8 | Requests of keys with a write grant | 503 `SlowDown` |
| The rest | Admin keys; idle and unauthenticated connections | A new connection replaces the oldest idle or unauthenticated one |

The number of keys with requests in progress is limited to a quarter of their connections: by default 1,024 read-only and 768 writing keys. Admin keys are not counted.

## Connections and flow control as built

Connections within a site use CUBIC, or Reno if the host forbids it; the WAN uses the host's default congestion control. On Linux 6.15 or later, they retransmit at least once a second, and give up after about 15 s of silence.

A client keeps two connections to each address, so that bulk data never delays metadata. When an address with calls in progress is silent for 1 s, the client pings it. Without a reply in 5 s it closes both connections; the timeout is 2 s if the server has another address, such as the second WAN link, and extends to 16 s while other servers reply over the same link. If no server does, the client prefers the other link for all servers at once.

| Peer | Limit at one server | Beyond it |
|---|---|---|
| Not authenticated yet | 1,024 for each listener, and as many again in the TLS handshake | The oldest is closed |
| Clients | `max_connections`; a TLS connection counts as 16. One key gets at most half, and the last quarter is for keys that have less than 1/64 | `ServerProof` is `kUnavailable`, with a message that names the limit |
| Admin keys | As clients, then a reserve of an eighth of `max_connections` | The same |
| Servers of both sites | None: each opens a fixed number | |

A gateway is one client for each access key that uses it.

A server reads a request only when it fits into [its memory limits](../docs/sizing.md#memory), and closes a connection that takes over 60 s to deliver the rest of a large frame. Small requests of other servers are always read, and get `kUnavailable` if their method has used up its share: half of their budget, or less while other methods are overloaded too.

Unsent responses have a budget of a quarter of `rpc_memory`.

| Unsent responses | Effect |
|---|---|
| 64 MiB on one connection | It is not read |
| Half of the budget | That limit falls to 256 KiB, and a connection that has taken nothing for 5 s is closed |
| Three quarters | On a connection with 256 KiB unsent, a response of 4 KiB or more is replaced by `kUnavailable` |
| The whole budget | The same on every connection |
| Five quarters, through smaller responses | A connection with 16 KiB unsent is closed at its next response |

A request stays in the send queue when its call times out or is cancelled. If such requests exceed 128 MiB on all connections of one thread, the connection that added the last one is closed, and its calls fail with `kUnavailable`.

Outside TLS, a client passes payload buffers of 64 KiB or more to the kernel by reference (`vmsplice`), and keeps them until that call or a later one on the connection is answered. If it closes the connection earlier, it resets it.
