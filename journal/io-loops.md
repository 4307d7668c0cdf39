# A server on several cores

## Problem

One event loop received, verified and submitted every byte of a server. Five servers at 2+3 topped out at 1.0 GB/s of cells each with cores to spare, and the campus needs 1.6 GB/s beside drain and readers. The published figures also timed devices on tmpfs, a path that real devices never take.

## The benchmark

`tools/measure_one_server.py` gives one server process 4 flash and 12 capacity loop devices, so it uses io_uring and O_DIRECT. For each byte of cells that it appends, it drains 0.625, and reads 0.4 over TLS, 0.225 as an analysis job and 0.375 as a rebuild. Every byte is read back once and compared. The server is also a replica of 5,000 closes/s. The rebuild is its reads and writes only, without decoding.

This kernel has no RAM disk or null block device, so the loop driver copies every block. That copy runs in kernel threads, and is reported separately.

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

The alternative was first measured as four server processes with one loop and a quarter of the devices each (`--processes 4 --io-loops 0`), which is what it would do with no routing between its loops at all.

It needs less CPU time: 2.0 to 2.3 s/GB on four cores, against 2.1 to 2.3, and is 9 to 17% faster there. It was still rejected. A close waits behind payloads on every loop, its loop count is bound to the flash devices, clients would need to route by device, and a request at the wrong loop would get "missing", which a fence and the reconciler take as a fact. It was [built later](#loops-that-own-their-devices).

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

## Fewer crossings

After the metadata loop was added, the main loop still took 0.34 to 0.43 s/GB, which caps a server below 3 GB/s. About 0.24 of a core is the shard traffic, whatever the rate. Its bookkeeping was not the cost: over a quarter of its samples were wake-ups, and its hottest user function was the allocator. A read woke three loops, an append and a drain slice two each, and a repair's pages were copied and checksummed on the main loop.

All figures from here on are from runs of 4 s on 32 virtual cores that other work kept at a load average of 20 to 135. Each change was turned off by itself, in a run beside one with all of them. Two such pairs, the first at the top rate and the second paced at 1.4 GB/s:

| Without | CPU s/GB | Context switches, 1,000/s |
|---|---|---|
| Nothing | 1.96; 1.98 | 17; 16 |
| Reading and verifying with one message, on the loop that sends the reply (`Device::inspect_blocks`) | 2.36; 2.18 | 15; 19 |
| One write and one commit for the appends that arrive during a chunk's write | 2.22; 2.20 | 19; 18 |
| Encoding and submitting a drain slice on one I/O loop, instead of a worker | 1.97; 2.05 | 23; 19 |

The last gains too little to resolve. It stays because drain then needs no threads beyond the cores. Encoding a repair's pages on an I/O loop was not measured by itself. Two writes in flight for each chunk, instead of one, gave 2.03 against 1.94 in one pair.

Before and after, in alternation. The first pair had a load average of 20, and the others 60 to 130:

| Cores | | GB/s | CPU s/GB | Main loop, s/GB | Device emulation, s/GB |
|---|---|---|---|---|---|
| 8 | Before | 2.32; 1.69, 1.58, 1.66 | 2.17; 2.42, 2.49, 2.22 | 0.34; 0.40, 0.43, 0.38 | 0.83; 0.94, 0.84, 0.84 |
| | After | 2.79; 1.76, 1.83, 1.92 | 1.94; 2.35, 2.18, 1.99 | 0.28; 0.34, 0.31, 0.30 | 0.81; 0.95, 0.84, 0.79 |
| 4 | Before | 1.54, 1.48, 1.32 | 1.88, 1.82, 1.95 | 0.32, 0.32, 0.35 | 0.77, 0.64, 0.87 |
| | After | 1.55, 1.38, 1.43 | 1.80, 1.91, 1.97 | 0.30, 0.33, 0.34 | 0.75, 0.78, 0.87 |

One later run of 8 s, at a load average of 35, carried 2.49 GB/s at 2.08 s/GB. Four cores gained nothing. Their loops are nearly always awake, so there were few wake-ups to save. One I/O loop carried 0.47, 0.64 and 0.68 GB/s, and four 1.66, 1.71 and 1.50. One loop now also encodes the drain, which flatters that ratio.

**These rates are lower bounds.** No thread of the server was saturated with four loops or more. The loop driver's threads waited for a core twice as long as they ran, and 22 of the 24 writers were waiting for an append. The tool now reports that wait as `device_emulation_waiting_threads`.

What remains, in a profile at 2.4 GB/s with 7 I/O loops:

| Work | Share of the server's samples |
|---|---|
| Sending, with the receiver's TCP input and wake-up, which loopback runs in the sender | 23% |
| Main loop | 15% |
| OpenSSL 3.0's AES-GCM and its two copies | 14% |
| Receiving | 10% |
| Checksums, mostly as the first read of bytes that a device wrote | 10% |
| I/O loops sleeping and waking | 5% |
| Metadata loop | 5% |
| Drain's copy | 2% |

The roofline above is therefore too low for these virtual cores. It assumed 5 GB/s for AES-GCM, which reached 2.3, and TCP costs 0.66 s/GB instead of 0.50. With the measured costs it is about 1.2 s/GB, and the server is at 60% of it.

| Tried, or not built | Why |
|---|---|
| `IORING_SETUP_COOP_TASKRUN`, to save the interrupt for each completion | 1.96 against 1.95 s/GB |
| Pinning each loop to a core | One run reached 3.44 GB/s beside 2.91, the only one above the target of 3.2. A second pair gave 2.12 and 2.13, and pinning only the I/O loops 2.14 and 2.58. It needs a quiet machine to decide |
| Four I/O loops on four cores | 1.46 GB/s in all three runs, against 1.38 to 1.55 with three |
| Flash units of 4 MiB, as real devices have | The benchmark's small devices have units of 512 KiB, which split most reads and add a journal write to most commits. With 4 MiB, one run took 1.89 s/GB against 2.00, so the benchmark understates real devices |
| Drain without repacking, or with one checksum pass | The copy and the second pass are 3% of the samples. The first needs a new disk format |
| Registered buffers | With huge pages, pinning is about 1% |
| Kernel TLS | This kernel lacks it |
| io_uring for sockets | The time is in copies and in TCP, not in entering the kernel |

## Loops that own their devices

Commit `2edd2d1` gives each loop a chunk store and listeners of its own, in one process, and the load routes by port. The main loop keeps the shards and one further device of each tier. On 8 cores both designs had 8 flash devices and 24 disks.

| Cores | Design | GB/s | CPU s/GB |
|---|---|---|---|
| 8 | One owner, 7 I/O loops | 1.98, 1.93, 1.89 | 2.22, 2.16, 2.12 |
| | 8 loops that own devices | 1.89, 2.43, 2.67 | 2.27, 1.74, 1.50 |
| 4 | One owner, 3 I/O loops | 1.55, 1.38, 1.43 | 1.80, 1.91, 1.97 |
| | 4 loops that own devices | 1.83, 1.60, 1.56 | 1.72, 1.82, 1.67 |

**The alternative is faster**: by 26% in the median on 8 cores, and by 12% on 4. It has half to two thirds of the context switches. The experiment favours it: the load is perfectly balanced, nothing is routed, and no close shares a loop or a device with it.

It was not kept. It needs a flash device for each loop, and the profiles have two. Clients would have to find a chunk's loop, which released clients and the old servers of a rolling upgrade cannot; forwarding their requests brings the crossings back. Fences, reserves and drain would each span loops. If a server ever needs that quarter, this is where it is.

## Wrong guesses

- The version 0.1.0 server seemed to hang under the benchmark. With 1 GiB disks, half of which so small a site reserves, the retained chunks left no room for the open ones, and the load retries refused appends for ever. This was inferred from the sizes. The disks now have 1.5 GiB and the tool reports refused bytes; the table above precedes that, so it may include some.
- The main loop's bookkeeping was taken for its cost. Wake-ups were.
- `nice` did not protect measurements on a shared machine, because the kernel schedules by session first.
