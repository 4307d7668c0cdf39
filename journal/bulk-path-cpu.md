# CPU time of reads and writes of large files

## Problem

One comparison had put reads from flash at 7.3 GB/s against 10.2 for version 0.1.0, and sustained ingest at 4.57 against 4.75.
The targets for reads, sustained ingest, S3 and the beamtime mix were missed.

All figures are of a 32-core Zen 3 virtual machine that ran nothing else, with 16 servers on tmpfs and 20 GB of 2 MiB files.
Each is one run.

## The two regressions were not in the code

| Before any change | 0.1.0 | Current |
|---|---|---|
| Sustained ingest on a quiet host, GB/s | 4.50, 4.57 | 4.55, 4.62 |
| Its CPU s/GB | 4.99, 5.02 | 4.94, 5.07 |
| Reading those files, GB/s | 8.12, 8.03 | 7.97, 7.99 |
| Reading from flash while other tenants took cores, GB/s | 3.65, 4.75, 6.14 | 8.50, 4.99, 7.33 |
| CPU s/GB of the last, without drain | 2.26 | 2.22 |

Reads from flash follow the writes at once, and so meet the drain that the writes deferred. A server whose loop is under half busy
drains at full speed, which slows the others, so more loops fall under half. On a nearly quiet host, 0.1.0 read 6.54 GB/s beside 2.25 CPU s/GB
of drain, and the same files again at 9.17 beside 0.45. A limit of 20% busy gave 9.38 and 9.58 GB/s. It was rejected, because a real server is always
busier than that, and would start each burst with less free flash.

## Where the time goes

| Load | CPU s/GB | Largest shares of the samples, before the changes |
|---|---|---|
| Reads | Client 0.8, servers 1.2 | Three kernel copies 31%, checksums 11%, wake-ups 5%, the comparison 6% |
| Ingest | Client 1.0, servers 1.6, tmpfs and drain 0.4 | Two kernel copies 14%, checksums 10%, splicing 9%, huge tmpfs pages 8%, encoding 4% |
| Sustained | Client 1.0, servers 2.1, drain 1.85 | Kernel copies 17%, checksums 11%, repacking and padding 6%, wake-ups 6%, tmpfs page allocation and locks |
| Five servers | Client 1.65, servers 4.3, drain 3.7 | Kernel copies 22%, checksums 11%, repacking 5%, tmpfs locks 4% |
| S3 PUT and GET together | Load generator 1.2, gateways 3.3, servers 3.5 | Kernel copies 27%, checksums 7%, assembling rows 2.5% |

The rest is TCP, coroutines and RPC, with no function above 2%. About 22 of the 32 virtual cores are busy, and they compute
[like 20](write-path-tuning.md#roofline). A GET is a native read and one more TCP hop, while MinIO needs one hop in all.

## Changes

| Change | Gain by itself | Kept |
|---|---|---|
| The 256-bit checksum kernel of `7f8d6da`, with prefetching | Checksums fall from 10.8% of the samples of reads to 5.9%. Sustained 4.76 to 4.88 GB/s and 5.06 to 4.86 s/GB; five servers 9.67 to 9.41 s/GB at the same rate | Yes |
| The checksum of a row's last cell is derived without its padding, instead of being computed again | A tenth of a reader's checksums, by calculation. It is part of the 5.9% | Yes |
| A write to a plain socket completes without a queued handler | Not measured apart. With both of the above, against 0.1.0: ingest 7.44, 7.43 against 7.39, 6.56 GB/s, and 2.55 against 2.77, 2.86 s/GB without drain; second reads 10.15, 9.99 against 9.17, 9.28 GB/s | Yes |
| A gateway receives an upload in pieces of one cell, so that the encoder copies only the last | A prototype: PUT 4.83, 5.16 to 5.22, 5.39 GB/s. Unlike [whole rows](s3-throughput.md#changes), it needs no more memory | Yes |
| A gateway sends a row with one call | GET 6.14, 6.75 to 6.52, 6.89 GB/s | No: within the noise, and readers would need another interface |
| A large payload is sent inside the call that queues it | Ingest 6.36, 7.29, 7.34 against 7.44, 7.43 GB/s | No |
| Payloads from the huge-page pool in every process | A reading client needs 0.95 to 1.0 instead of 0.8 to 0.9 s/GB, probably because threads get each other's buffers | No |
| Huge pages for a server's heap | 1.64 against 1.66 s/GB | No |
| Polling for 60 µs before a busy loop sleeps | The same rates, and 5% more CPU time | No |
| CUBIC instead of BBR for plain HTTP | GET 6.64 to 6.86 GB/s, PUT 5.21 to 5.07 | No |
| I/O loops for a saturated client loop with an eighth of its process's transfers, instead of a quarter | Beamtime mix 4.32, 4.40 against 4.32, 4.49 GB/s | No |

Splicing a server's responses would remove 10 to 12% of the samples of reads, and was not built. The kernel refers to the buffer until a
local peer has read it, and only that peer could say when. One that lied would receive whatever the buffer held next.

## Result

`tools/benchmark.py` and one load generator for S3, in two alternating rounds, with other tenants on the host. The current code includes
other changes of the same day. Rates are in GB/s.

| Work | 0.1.0 | Current | Peer |
|---|---|---|---|
| Ingest | 7.05, 6.68 | 6.43, 6.86 | Bare pipeline 7.59, 7.48 |
| Reading it | 4.80, 7.51 | 7.89, 7.44 | MinIO 7.55, 6.81 |
| Sustained | 4.69, 4.13 | 4.25, 4.35 | MinIO 3.53, 3.20 |
| Five servers | 2.06, 1.69 | 2.17, 2.35 | |
| Beamtime mix | 3.97, 3.66 | 4.08, 4.58 | |
| S3 PUT | 4.29, 3.84 | 4.46, 5.35 | |
| S3 GET | 5.77, 4.85 | 5.42, 6.40 | |
| `bench file`: write; read | | 5.57, 6.72; 5.24, 5.86 | |

The changes are smaller than the differences between rounds. `bench file` had read 8.22 GB/s on a quieter host before them; that gap is not traced.

## Wrong guesses

- Sending each cell right after its read was expected to repeat the gain of depth-first receiving. One early run showed it, and three later ones did not.
- The beamtime mix seemed bound by its largest beamline, whose thread got no I/O loops while 13 others ran. Lowering that threshold changed nothing.
