# Throughput of the S3 gateway

## Problem

The target is twice MinIO's ingest with the same load generator. A gateway is one thread, and took 2.4 CPU s for each GB uploaded over TLS on a busy machine.

## Roofline

A gateway is a native client plus one TCP hop, so its ingest cannot exceed the native rate on the same cores. That was 4.99 GB/s, 1.3 times MinIO's. In a profile of 2 MiB uploads over HTTP, read by rows, the gateway threads have 39% of the servers' samples. Their largest entries are the kernel's copy to the chunk servers (11%), its copy from the client (9%), wake-ups (8%), CRC-64 (7%) and encoding (4%). Copies in user space are 1%. No MD5 or SHA-256 is computed unless the client sends one.

## Changes

CPU seconds of the gateway threads for each GB, two runs each on a busy machine.

| Change | Before | After | Kept |
|---|---|---|---|
| `TlsStream` instead of Asio's stream, which made a system call, a timer and several coroutine frames for each 16 KiB record | PUT 2.14, 2.02; GET 1.08, 1.08 | PUT 1.56, 1.72; GET 0.91, 0.96 | Yes |
| CRC64NVME, the aws cli's default, by carry-less multiplication instead of tables | 1.8 GB/s | 13.3 GB/s (best of nine, in the cache) | Yes |
| Reading an upload into buffers of one row, so that the encoder copies nothing (`c41b92f`) | TLS PUT 1.56, 1.72; HTTP, all server threads, 4.39, 4.24 | 1.49, 1.76; 4.23 | No: no measurable gain, and up to 96 rows for each key outside the client's budget |

The expected gain of the last was 10%. The copy that it removed probably runs in the cache, and the kernel then writes to cold memory instead.

One thread took about 0.6 GB/s over TLS, which is about half of a campus server's share of 45 GB/s. [Several cores](#several-cores) remove that limit.

## Result

On an idle machine, three runs each, alternating, at `561180d` (which still read by rows): 4.37 GB/s (4.36 to 4.53) against MinIO's 3.61 (3.54 to 3.73). That is 1.2 times, and a miss. It is 88% of the native rate of an earlier run, so the rest of the gap is that of [the write path](write-path-tuning.md). Downloads reach 6.18 GB/s (5.87 to 6.23) against 8.22 (8.02 to 8.34); the default `s3_read_rate` caps 16 gateways at 8 GB/s.

## Several cores

Several independent gateway loops would each need a share of the budgets, sessions, feeds and download rate, or shared ones with locks. One loop therefore keeps every request and limit, and I/O loops move the bytes. They are the gateway's own, because the server's run at a higher priority. A connection moves to one at its first body of 64 KiB, so small objects and feeds pay for no messages. Nothing is read ahead, so the memory bounds stay. The check for slow peers reads the budgets, and the I/O loop gets a sample of it every 250 ms.

`TMPDIR=/dev/shm python3 tools/measure_gateway.py --tls`: one gateway of five servers at 2+3, 16 connections, 2 MiB objects, no `s3_read_rate`. Three alternating runs at a load average of 63 to 79 on 32 cores. The second column includes the client library's encoding on I/O loops; the two changes were not measured apart.

| | One thread | Five I/O loops |
|---|---|---|
| PUT, GB/s | 0.28; 0.27; 0.27 | 0.78; 0.74; 0.84 |
| GET, GB/s | 0.32; 0.40; 0.35 | 1.09; 1.10; 1.27 |
| CPU s/GB of the loop that holds the state, PUT | 2.33; 2.47; 2.35 | 0.44; 0.46; 0.42 |
| The same, GET | 1.40; 1.23; 1.36 | 0.29; 0.29; 0.26 |
| CPU s/GB of all its threads, PUT | The same | 2.40; 2.42; 2.31 |
| The same, GET | The same | 1.56; 1.47; 1.47 |

The first runs showed no gain, and a loss of up to a third over HTTP (PUT 0.25 to 0.17 GB/s, GET 0.55 to 0.43). `cluster up` starts each server in a session of its own, and on the overloaded machine the kernel gave each session one share, however many threads it had. Without spare cores the messages only cost: over HTTP, a GET took 1.0 instead of 0.62 CPU s/GB.

Sixteen servers on 32 cores have no I/O loops, so this does not change the comparison with MinIO. A profile of one such gateway over HTTP found no large pass to remove. For GET, the kernel has 73% of the samples, of which its copies in and out are 12% each, and CRC-64 has 3%. For PUT, pinning pages for the sends has 9%, assembling rows 6%, encoding 6%, the copy from the client 5% and CRC-64 5%. Splicing a download would save one copy, but an HTTP client sends no acknowledgement after which the buffer could be reused.
