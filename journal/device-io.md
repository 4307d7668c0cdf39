# Device I/O: io_uring for media, direct calls for tmpfs

## Problem

Flash appends are the hot path, and the local cluster and the benchmarks often keep their devices on tmpfs. io_uring hands reads, writes and syncs of a tmpfs file to worker threads, although they never wait for a medium.

## Options

Both were built; they are now `io/ring_device.cpp` and `io/memory_file_device.cpp`. Figures are from `append_benchmark` on tmpfs: three runs of one variant, then three of the other, on a shared 32-core virtual machine with a load average of about 12.

| Work | io_uring | `pwritev` and `preadv` on the event loop |
|---|---|---|
| 210 KB appends, 64 writers, new space | 1.06 to 1.10 GB/s, 1.08 to 1.12 CPU s/GB | 1.48 to 1.49 GB/s, 0.67 CPU s/GB |
| The same, reused space | 2.17 to 2.50 GB/s, 0.53 to 0.60 CPU s/GB | 2.98 to 3.42 GB/s, 0.29 to 0.34 CPU s/GB |
| 205-byte appends, 64 writers, new space | 66,000 to 68,000/s | 176,000 to 179,000/s |
| 205-byte appends, one writer, new space | 5,200 to 5,900/s | 127,000 to 148,000/s |
| Drain in 1 MiB slices | 1.43 to 1.68 CPU s/GB | 1.11 to 1.13 CPU s/GB |

## Choice

Files on tmpfs use direct system calls, `fdatasync` included, except for writes of 512 KiB or more, and drain, which runs on worker threads ([measured later](write-path-tuning.md)). Everything else, and hole punching everywhere, goes through one ring per server.

## Roofline

A bare `pwrite` loop on tmpfs costs 0.46 to 0.50 CPU s/GB for new pages and 0.18 to 0.20 for reused ones, and `pread` 0.13 to 0.15. Appends to new space are therefore at about 72% of the limit, and drain at about 55%. In a profile of a server under `put -r`, `pwritev` and `preadv` took 49% of the samples and the checksum 3%. Because reuse is so much cheaper, the allocator prefers low addresses and flash space is never discarded.

## Other attempts

| Attempt | Result |
|---|---|
| `fallocate` 2 MiB ahead of the writes | No gain: 0.50 to 0.53 CPU s/GB |
| Huge pages for the file with `MADV_COLLAPSE` | Every call failed. It works once each range has a block: see below |
| Drain in 256 KiB slices, to stay in the cache | 1.26 to 1.29 against 1.49 to 1.55 CPU s/GB at first. The guess about the cache was wrong: glibc returned each large buffer to the kernel, which zeroed it again. With its trim and mmap thresholds raised, as in the table above, both sizes cost the same. The programs now link tcmalloc |

## Huge pages

`MADV_COLLAPSE` needs an aligned mapping and one allocated block in each 2 MiB. On a Zen 5 machine, 16 threads then write new space at
22 to 68 GB/s and 0.14 to 0.21 CPU s/GB, the collapse included, against 16 GB/s and 0.93 s/GB with 4 KiB pages, which contend for the LRU and zone locks.

The first version collapsed a few pages ahead of each write, and doubled the servers' CPU time. On a busy host one call takes 10 to 20 ms, so the
writes overtook it, and it then copied written pages under the LRU lock. Now a background thread picks its range when it starts, takes only a hole, and
covers what the device received in the last 400 ms, from 12 to 64 MiB. [Tuning the write path](write-path-tuning.md#second-round) has the gain.

## Separate devices

The tmpfs calls and the disk model were branches in the production device and in the disk queue. Both are now wrappers of another `Device`.

The emulated disk lies above the health monitor and carries only chunk transfers. Below it, a slice that the campus profile delays for 5 s would count as a slow or hung drive, and the journal would be delayed too. Its drain cap must delay a write before the write takes its turn in the queue, or a capped drain would block reads, so `Device::schedule_copy` gives the queue that time. The wrapper no longer knows when a request entered the queue; it treats one that starts within 1 ms of the previous one as having waited.

`backlog_benchmark --seconds 20 --client-load 0.1` gives the same figures before and after. `append_benchmark` on tmpfs showed no difference beyond the noise of a machine with a load average near 100: the median of eleven alternating drains was 337 ms of CPU time after and 361 ms before, with single runs from 189 to 838 ms.

## Truncation

A write past the end of a truncated file would extend it and hide the loss. Each write checks the size first, and each sync checks it afterwards. The last block of a device is never written, so a write that races with the truncation cannot restore the full size.
