# One file on several cores

## Problem

One thread wrote a file at 1.5 GB/s and read one at 2.9 GB/s. Checksums, encoding and the sockets all ran on the client's
event loop. At 0.36 and 0.17 s of CPU for each GB, 5 GB/s of writes need about two cores and 8 GB/s of reads one and a
half, before the cost of crossing caches. Each of a segment's 14 servers takes a tenth of the file's rate and up to
1 GB/s, so one segment can carry about 10 GB/s.

## Options

| Option | Judgement |
|---|---|
| Workers with segments of their own, and one committer | Not built. Six client threads that each wrote their own file stood in for it: 3.0, 2.3 and 3.2 GB/s, against 1.5, 3.4 and 2.4 for one file in the same three runs, with 0.86 s of CPU for each GB, which includes generating the data. That is ahead in two of three noisy runs, but has no shared committer, and the design would split the failure handling of rows across threads and shorten the spans of reads |
| All state on the client's loop; encoding, verification, decoding and sockets on I/O loops | Chosen. Rows are encoded concurrently and appended in order, so the layout is unchanged |

The loops start on demand, because existing programs must gain and short commands must not pay. A process-wide byte
counter tells a loop whether it carries the process's transfers or is one of many client threads. Open connections move
between two responses, and only with an empty send queue: a move does not receive, and a server whose responses are
not read stops reading.

## Measurements

`paldera bench file` with 1.1 to 2 GiB, on 16 local servers with 10+4 in memory. The 32 cores were shared with other
work, at a load average of 43 to 100, so only neighbouring figures compare.

| Step | Write, GB/s | Read, GB/s | Client CPU, s/GB: write, read |
|---|---|---|---|
| Two cores, so no I/O loops | 1.6 | 3.4 | 0.36, 0.17 |
| I/O loops, in the same run | 2.3, 2.8 | 5.5, 6.6 | 0.6, 0.3 |
| The same, with the servers at a high priority | 2.4, 3.0, 5.7 | 5.0, 5.8, 10.1 | 0.6, 0.33 |
| A longer write pipeline, alternating with the row above | 3.5, 3.4, 7.1 | 5.2, 6.6, 9.7 | 0.56, 0.32 |

The last pair ran as the load average fell to 43. Later runs at 57 and 73 wrote 3.4 and 2.4 GB/s beside 10.0 and
11.9 GB/s of the bare pipeline. The C example wrote 1.9 GB/s and read 3.4 GB/s in the second, beside 2.4 and 4.6. The speed costs about 60% more CPU for each byte.

| 1.1 GB through a command, before and after; four runs | Seconds |
|---|---|
| `put` from memory | 0.90 and 0.48; 2.47 and 1.13; 1.47 and 0.94; 1.35 and 0.55 |
| `get` to `/dev/null` | 0.53 and 0.24; 1.84 and 1.28; 1.10 and 0.28; 0.73 and 0.22 |

`put` also reads four blocks ahead, and `get` writes 2 MiB at a time. Neither was measured by itself.

## What limited the writes

With I/O loops no thread was saturated. A row spent 1.5 to 4 ms until it was encoded, 4.5 ms waiting for its turn,
10 ms in its append and 10 ms until its commit, mostly because the slowest of 14 servers waited for a core. With 36 rows
in memory that allows 3.6 GB/s, and 16 rows in flight about 4 GB/s. A budget of 2 GiB alone gained about a tenth, because
the second limit remained. A client with I/O loops now has twice as much in flight, and its encoded rows borrow the
memory that a stream leaves unused for dirty rows.

A wrong guess: the servers' first touch of their tmpfs pages led the profile, but touching the flash files beforehand
gave no gain.

A profile of the client in `bench ingest` with 2 MiB files was flat: checksums 6%, encoding and decoding 6%, and no other
function of the library above 1%. Nothing was changed for it.

## The client's threads and memory as built

All state stays on the client's thread. Encoding, verification, decoding and the sockets of bulk data move to I/O loops
when its event loop has any. An event loop starts them by itself when all of these hold:

- It has transferred 48 MiB within 50 ms, or while it was 75% busy.
- It carried more than a quarter of the process's transfers. A program with many client threads starts none.
- Its share of the usable cores is at least three. It starts one loop fewer than that share, and at most eight.

`EventLoop::start_io_loops(N)` sets the number instead; 0 turns them off.

| Share of `memory_budget` (default 512 MiB) | Holds | When it is used up |
|---|---|---|
| 1/2 | Rows that are still being written. With I/O loops, encoded rows borrow up to half of this while it is mostly unused | The least recently written row is stored as it is, and read back if it is written again |
| 1/4 | Encoded rows until their commit. A file gets an equal share among the open files, or 24 rows | Writes wait |
| 1/4 | Reads in progress; read-ahead uses only half of this | Spans shrink to one row, then reads wait |

Outside the budget, an open file takes 24 bytes per row (10 MB for 1 TiB), and a reader holds up to eight layout pages
and the span that it is delivering. The last rows of reopened staged files stay cached, up to 1/32 of the budget. Give a client at least 5 MiB of budget for each file that it writes concurrently in
small pieces; with less, rows are evicted and read back repeatedly.
