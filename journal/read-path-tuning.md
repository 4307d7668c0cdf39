# Tuning the read path

## Problem

Reads of 2 MiB files from flash on tmpfs ran at 1.08 times MinIO's rate, against a target of 2.5, and had never been profiled.

## Roofline

A file is one lookup and ten reads. Each byte is copied three times (from the device, into the socket, out of it), checksummed
twice, and compared once by the benchmark. MinIO's parts cross no network before it sends the file.

| Share of all samples | Work |
|---|---|
| 30% | `sendmsg`, with loopback TCP and the wake-up of the receiver |
| 12% and 12% | `recvmsg`; `preadv` from tmpfs |
| 7% | The benchmark's comparison |
| 5% | Both checksums |
| The rest | RPC, coroutines, `epoll` and the lookup |

That is 0.8 CPU s/GB in the servers and 0.55 in the client, in runs of 12.4 to 13.9 GB/s. The limit of 32 cores is thus 24 GB/s, and
that of 16 event loops 20 GB/s. A file waits for the slowest of ten loops, so 56 readers keep them about 65% busy. The
target, 21 GB/s, needs less work for each byte and not only better overlap.

## Tried for large files

Commit `8746c1f`, two reads in each of three runs on an idle 32-core AMD EPYC virtual machine whose host was busy.

| Variant | GB/s | Result |
|---|---|---|
| Unchanged | 7.6 to 8.6 | |
| No checksum in the server; the client's is enough for a right answer | 7.2 to 9.0 | No gain. It runs on bytes that are in the cache |
| That, and sending from a mapping of the device | 8.7 to 11.3 | Rejected: a truncated device raises SIGBUS, space can be reused while it is being sent, and real flash has no such copy |
| 32 or 128 readers, 8 or 28 client threads (one run each, shared machine) | 7.1 to 10.4, against 8.9 and 12.0 | No gain |

Nothing was adopted, and the target is missed.

## Small files

A tiny file cost ten calls, or 14 for `verify`. `ChunkReader` merges the small reads of a chunk that start together. That helps
readers of neighbouring files: [replication](replication-throughput.md), `get -r` and `verify`. Random readers have no neighbours and
still make ten calls; only [packing](striping-or-packing.md) would change that.

`get -r` and `verify` still make one `GetLayout` call for each file, which is the largest item in the shard leader's profile
(35%). A listing that carries layouts would remove it, and was not built.

## The read path as built

Timeouts are for the default `failure_timeout` of 500 ms; those marked † scale with it.

A range is split into spans of rows that are adjacent in one segment. Each span is one request of up to 8 MiB to each
chunk that holds a needed cell. Cells are always read whole and verified against the record, as are decoded cells. A
read of a whole file also verifies the file's checksum before it delivers the last span. Before a reader serves a hole,
it proves that no extent is missing there: the checksums of all extents, with zeros between them, must combine to the
file's checksum.

Requests of up to 16 KiB that start together and lie within 1 KiB of each other in a chunk share one call, also across
files. If that call is refused, each is repeated by itself.

| Event | Response |
|---|---|
| A chunk is damaged, or its server is down or a suspect | Its cells are decoded from k others |
| A cell is wrong, or its read fails | Further cells are read, for the affected rows only |
| At most m reads take over 50 ms† and four times the usual latency | They are hedged with parity reads, up to a tenth of the bytes read |
| A server is silent for 500 ms† and four times the usual latency | It is hedged regardless of that budget, and is a suspect for 2 s† |
| A server answers pings, but its disk has a long queue | The read waits for `operation_timeout`, unless hedging completes it |
| Fewer than k cells are readable, or the capability has expired | The layout is fetched again and the span is retried row by row for 3 s† (6 s† across the WAN). Then `kDataLoss` names the file, the chunks and their errors. It is `kUnavailable` if servers that are up were only slow or overloaded |

Across the WAN only silent servers are hedged, and only if another server has answered the same read. The bytes in
flight grow while a read takes under 500 ms†, and shrink when it takes over 1 s†.

`verify_file` reads all k+m cells, and confirms damage with a fresh map and layout before it counts it. It waits
for a slow chunk like any read, and then fails with `kUnavailable` if the chunk's server is up. A chunk
server reports the damage that its own checksums find during a read. A cell that passes them and contradicts the record
is reported by the client to that server, which compares it with the record itself and has the chunk rebuilt.
