# Replication without a WAN limit

## Problem

Replication ran at 1.0 GB/s with the machine 45% idle, and at 7,100 tiny files/s with half of them in one dataset. The suspect
was Asio's TLS stream, which makes a system call for each 16 KiB record. The profile showed a second cause. A dataset was
copied by its shard's leader alone, 14 datasets hash unevenly to 16 servers, and one event loop was saturated while most had
half its load. On the campus that would limit a beamline to one core and one network port.

## Options

| Option | Result |
|---|---|
| A TLS stream that moves up to 256 KiB in each system call | Adopted |
| Merging the small reads of neighbouring files | Adopted |
| Replicator threads in each server | Not built: it keeps the port limit, and the simulator could not run it |
| Handing whole files to other servers, which return drafts | Adopted. A draft belongs to the shard and not to its writer, so publication is unchanged |
| Publishing extents without a draft | Not built: another server's segment could be sealed before the leader commits them |

## Each change by itself

Commit `8746c1f` turns each one off by environment variable. Three runs in rotation, timed from the first write. The 2 MiB column is
from an idle 32-core AMD EPYC virtual machine. The others are from a shared one that was 34% to 74% idle, with 100,000 files of 2 KiB.

| Variant | 2 MiB files, GB/s | Tiny files in 14 datasets, files/s | Half of them in one |
|---|---|---|---|
| All changes | 1.21, 1.31, 1.28 | 29,900, 23,900, 27,000 | 14,600, 14,200, 11,800 |
| No delegation | 1.13, 1.12, 1.17 | 28,700, 29,000, 24,300 | 11,700, 11,200, 9,300 |
| Asio's TLS stream | 1.02, 1.11, 1.27 | | |
| No merged reads | | 24,700, 23,600, 18,400 | |

Both suspects were worth about an eighth each, far less than guessed: the idle cores went to waiting, and the work for each byte
stayed. With the later changes to the write path, two runs on the shared machine gave 2.0 and 2.2 GB/s.

## What remains

| Case | Bottleneck |
|---|---|
| Large files | The machine is 84% busy at 8.4 CPU s/GB: the primary's ingest, its reads, AES-GCM twice (OpenSSL 3.0 has no VAES code), the WAN emulator's extra hop and North's ingest |
| One dataset of tiny files, or of files above 32 MiB | Its leader, at about 7,000 files/s; see [the later work](one-dataset.md) |

## The share of the sustained rate

One run each on 16 servers a site, at a load average of 100 to 115. The target is 70%.

| Replication of 3 GB | GB/s | Sustained ingest, GB/s | Share |
|---|---|---|---|
| From the first write | 0.29 | 0.80 | 36% |
| A backlog that was written before | 0.60 | 0.84 | 71% |

The first row cannot reach 70% on one machine that is limited by its CPU. It contains two ingests of 3.9 CPU s/GB and a read over TLS, against 5.5 for
sustained ingest, which bounds it near 60%. In its profile a third of the time was the kernel allocating the pages of the devices on tmpfs, and nothing in the
replicator stood out, so nothing was changed. The second row leaves the primary's ingest out, as separate machines would:
`tools/measure_one_dataset.py replication --datasets 14 --file-bytes 2097152 --files 1400 --writers 56`.
