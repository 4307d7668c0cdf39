# A server on several cores

## Problem

One event loop received, verified and submitted every byte of a server. Five servers at 2+3 topped out at 1.0 GB/s of cells each with cores to spare, and the campus needs 1.6 GB/s beside drain and readers. The published figures also timed devices on tmpfs, a path that real devices never take.

## The benchmark

`tools/measure_one_server.py` gives one server process 4 flash and 12 capacity loop devices, so it uses io_uring and O_DIRECT. For each byte of cells that it appends, it drains 0.625, and reads 0.4 over TLS, 0.225 as an analysis job and 0.375 as a rebuild. Every byte is read back once and compared. The server is also a replica of 5,000 closes/s. The rebuild is its reads and writes only, without decoding.

This kernel has no RAM disk or null block device, so the loop driver copies every block. That copy runs in kernel threads outside the server's cores, and is reported separately.

Roofline for each GB of cells, from the rates of one core (CRC 12 GB/s, a loopback TCP hop 2 GB/s for both ends, and an assumed 5 GB/s for AES-GCM and 10 GB/s for a copy):

| Step | GB | CPU s |
|---|---|---|
| Receive; send | 1; 1 | 0.50 |
| Checksums of appends, reads and drain's two formats | 3.25 | 0.27 |
| TLS, with its copy | 0.4 | 0.12 |
| Drain's repacking | 0.625 | 0.06 |
| Total | | 0.95 |

Eight cores could therefore carry 8 GB/s if requests, wake-ups and page pinning were free.

## Options

GB/s of cells in three runs of 8 s on a quiet 32-core AMD EPYC, at commit `fff24c0`. The shards still shared the main loop.

| Design | Cores | GB/s | Cores used | Close p99, ms |
|---|---|---|---|---|
| One owner of the state, 1 I/O loop | 8 | 0.68, 0.75, 0.76 | 1.9 to 2.1 | 38 to 49 |
| 4 I/O loops | 8 | 2.06, 2.14, 2.16 | 5.6 to 5.7 | 49 to 52 |
| 7 I/O loops (the default) | 8 | 2.21, 2.13, 2.43 | 5.8 to 6.4 | 78 to 83 |
| 3 I/O loops (the default) | 4 | 1.60, 1.60, 1.77 | 3.7 to 3.8 | 68 to 106 |
| Four loops that own their devices outright | 8 | 1.88, 1.82, 1.95 | 4.6 to 4.7 | 142 to 250 |
| The same | 4 | 1.86, 1.74, 1.97 | 3.9 | 258 to 1,740 |

The alternative was not built into one process. It was measured as four server processes with one loop and a quarter of the devices each (`--processes 4 --io-loops 0`), which is what it would do with no routing between its loops at all.

It needs less CPU time: 2.0 to 2.3 s/GB on four cores, against 2.1 to 2.3, and is 9 to 17% faster there. It was still rejected. A close waits behind payloads on every loop, its loop count is bound to the flash devices, clients would need to route by device, and a request at the wrong loop would get "missing", which a fence and the reconciler take as a fact.

## What was built

All state stays on its loop. Three things cross:

- **A bulk connection** moves to an I/O loop after its handshake. A proxy with the same interface stays behind, so authentication, budgets and the order of requests needed no change and are not divided. The I/O loop reads ahead within a shared 64 MiB, and beyond that each frame waits for the owner as before. Control connections stay, so a small call has no extra hop.
- **Device transfers** of 64 KiB or more use that loop's io_uring.
- **Pure functions** over buffers: checksums, the verification of reads, and later erasure coding.

A buffer carries the tag of the loop that filled it, and work on it goes to that loop. One thread therefore receives, checksums and submits a payload, although no interface between the connection and the device names a loop.

The earlier experiment with a network thread lost because it moved only the socket calls and had no spare cores. The default is therefore no I/O loop below three cores for each server.

## CPU time for each byte

| Change | Gain by itself |
|---|---|
| Payloads in huge pages | 2.51 to 2.28 s/GB in the server, and 1.23 to 0.89 in the loop driver. One pair of runs at a load average above 100. Pinning pages fell from 8% of the server's samples to under 1% |

What remains, from a profile with 2 I/O loops at a load average of about 35: an I/O loop spends two thirds of its time in the kernel. Sends take about 30% of it, including the receiver's TCP input, which loopback runs in the sender's context. Receives take 18%, OpenSSL 11%, io_uring submissions 8% and checksums 7%. With 7 loops the main loop is 82 to 88% busy and is the limit: each append or read reaches it two or three times, and it wakes a sleeping thread for most of them.

| Not built | Why |
|---|---|
| Drain without repacking | Its copy and second checksum are at most 7% of the server's time, and it needs a new disk format |
| Kernel TLS | This kernel lacks it |
| io_uring for sockets | The time is in copies and in TCP, not in entering the kernel |
| Reading, verifying and sending in one message to the connection's loop | Next. It removes two of the main loop's hops for each read |

## Wrong guesses

- The version 0.1.0 server seemed to hang under the benchmark. With 1 GiB disks, half of which so small a site reserves, the retained chunks left no room for the open ones, and the load retries refused appends for ever. This was inferred from the sizes. The disks now have 1.5 GiB and the tool reports refused bytes; the table above precedes that, so it may include some.
- `nice` did not protect measurements on a shared machine, because the kernel schedules by session first.
