# The speed of one program on the mount

## Problem

One stream was written at 0.55 GB/s and read at 1.0, against targets of 3 and 4. `tar x` took 6 to 8 ms for each small file, against a target of a quarter. None of these three targets was reached on the machine that was available: 32 virtual cores at a load average of 30 to 140, with a site of one host in memory. `tools/measure_mount.py` has the workloads. [last-close-detection.md](last-close-detection.md) covers the close with many descriptors.

## Small files

The `fuse_request_send` tracepoint shows ten requests for each file of `tar x`. Typical times before the change:

| Request | Time | Now |
|---|---|---|
| LOOKUP, one round trip to the shard | 0.7 to 0.9 ms | Stays: the kernel does not say that a create follows, and a miss must not be cached |
| CREATE, no round trip | 0.25 ms | Stays |
| GETATTR, twice | 0.02 to 0.1 ms each | The kernel may cache an open file's attributes, since every change passes through it. Only the name must be checked for each caller |
| WRITE | 0.06 ms | Stays |
| SETATTR, three times | 0.07 to 0.15 ms each | Answered by the receiver instead of a worker |
| GETXATTR of `security.capability`, for `chown` | 0.03 ms | Stays: only a file system without any extended attributes is spared it |
| FLUSH: the search, the cells, then the commit | 4.5 ms and more | The receiver searches if that cannot block, which saves two thread switches |
| RELEASE | Not awaited | |

400 files took 3.17 and 2.70 s before and 2.61 and 2.35 s after, alternating: 15% for these changes together. The lookup and the close are about 85% of the time, and are spent in the client library and the site. A factor of four has to come from there.

## Writing one file

A `write` waits for each request of at most 1 MiB, so its pinning, the kernel's copy and two thread switches are in series however many threads the mount has. A profile gave 0.16 s/GB in the program and 0.51 s/GB in the receivers, of which 0.21 were the copy and 0.10 the pinning of the receiver's pages. That bounds this machine, under its load, at 1.5 GB/s.

| Change | 1 MiB writes, GB/s | h5py, GB/s |
|---|---|---|
| Before | 0.47 to 0.75 | 0.38 to 0.70 |
| `O_RDWR` bypasses the page cache (`FUSE_DIRECT_IO_ALLOW_MMAP`) | 0.51 to 0.52 | 0.55 to 0.59: the worker was still the limit |
| With the library's I/O loops, load average 70 to 100 | 0.83 to 1.49 | 0.55 to 0.75 |
| The same with aligned receive buffers and one worker, load average 35 | 1.25 to 1.43 | 1.76 to 1.83 |
| The same in huge pages (`BufferPool`) | 1.16 to 1.76 | 1.06 to 2.03 |

The I/O loops raise the mount's CPU time from about 1.1 to 1.5 s/GB. Huge pages were dropped, and the aligned buffers that they needed: their gain was within the noise, while the first stream of a fresh mount with default options fell to 0.42 to 0.67 GB/s in all five runs, probably from faults on huge pages that the hypervisor had taken back. A mount releases idle memory, so each scan would pay that again.

| Not built | Why |
|---|---|
| Larger requests | `fs.fuse.max_pages_limit` is 256 by default and applies to the whole host |
| FUSE over io_uring | The module parameter `enable_uring` is off by default, so it could not be measured. It would save the thread switches, but not the copy |
| `splice` from `/dev/fuse` | The kernel copies a program's pages into the pipe, and the encoder would need a second copy |
| Parallel direct writes | The kernel serializes writes that extend a file |

## Reading one file

The rate stays at 1.0 to 1.75 GB/s. The reading thread is the limit: it used 0.9 s/GB, of which 0.17 copied the bytes and most of the rest allocated and inserted cache pages of 4 KiB for the kernel's read-ahead. A read-ahead of 8 or 16 MiB instead of 2 gave 1.33 and 1.24 GB/s against 0.92 to 1.26, which is no clear gain.

| Not built | Why |
|---|---|
| Fill the cache from several threads with `FUSE_NOTIFY_STORE` | It would move the allocation off the reader. But it waits for pages that a pending READ has locked, so a mount that is killed then could never exit |

## Files of 2 MiB

`tools/benchmark.py one-mount mount` measures them. Two pairs of runs of 2 GB on fresh mounts, at a load average near 55, gave 1.39 and 1.97 GB/s before and 1.52 and 1.57 after through one mount, and 0.81 and 1.30 before and 0.76 and 0.71 after through four. Runs this short include the opening of connections and segments. After a warm-up, at a load average above 100, four mounts gave 0.40 and 0.27 GB/s before and 0.44 and 0.36 after, with 3.0 to 3.2 s of their own CPU time for each GB in both versions. So these changes neither gain nor cost anything measurable here.

## The ceiling of FUSE

A null file system on libfuse 3.14 and Linux 7.3, with calls of 1 MiB and 48 rotating buffers; one run of 1 GB each, at a load average of 22.

| Null file system | Write, GB/s | Read, GB/s | A write of 1 byte, µs |
|---|---|---|---|
| Through the page cache, five threads | 0.72 | 1.36 | 120 |
| Direct, five threads | 1.30 | 1.33 | 119 |
| Direct, five threads, huge pages (two runs) | 1.73, 1.45 | 1.86, 2.26 | 121, 91 |
| Direct, one thread that polls | 1.29 | 2.34 | 31 |
| Direct, one thread that polls, huge pages | 1.96 | 3.21 | 29 |
| The same with one buffer, which stays in the cache | 2.17 | 4.27 | 28 |

One run with a single buffer wrote 2.95 GB/s. So 3 and 4 GB/s are above what this machine gave a file system that does nothing but must
keep the bytes. A call's requests are in series, and the kernel pins and copies each 4 KiB by itself. The probe of replies by `splice`
did not work and has no figure. The host-wide `max_pages_limit` and `enable_uring` were left alone; libfuse 3.14 supports neither.

## Closing the gap to it

One file of 0.8 to 1.1 GB, two runs each, at load averages of 35 to 60. Runs in which the servers touched new memory wrote 0.1 GB/s with any options, and are left out.

| Mount | Write, GB/s | CPU, s/GB | Read, GB/s | CPU, s/GB |
|---|---|---|---|---|
| Before | 1.25, 1.29 | 1.58, 1.39 | 1.22, 0.33 | 1.28, 1.35 |
| A receiver polls, reads are direct, no I/O loops | 1.02, 1.48 | 1.64, 1.23 | 1.27, 1.53 | 1.25, 1.06 |
| The same with buffers in huge pages | 1.52, 1.49 | 1.09, 1.19 | 2.29, 1.90 | 0.85, 0.96 |
| The same with three I/O loops for each worker | 2.05, 1.49 | 1.30, 1.53 | 2.27, 1.34 | 1.15, 1.56 |

- **The CPU regression** came from the library's rule, which starts eight I/O loops at 1 GB/s. They used 1.0 to 1.2 s/GB, largely to wake each other,
  for work that costs the worker about 0.55. A worker now starts three, and only when one file keeps it 90% busy.
- **Huge pages** were taken up again, because the null file system shows their gain more clearly than the mount did. `readv` puts a request's header apart, so that the data fills half of a huge page.
- **Direct reads** avoid the allocation of cache pages, and a receiver answers them from a fetched block without a worker. A second pass must fetch the file again, and each small read is
  a request of 30 to 120 µs. So only files of at least `direct_read_size` are read directly, and only until their reads add up to their size, where a read counts as at least 128 KiB.
  Later opens use the page cache, so the extra cost is at most one pass.

## Direct reads are off by default

The default was 256 MiB at first, on the guess that one slower pass costs little. `tools/measure_mount.py small-reads`
measures the first pass over 320 MiB, in GB/s, in three alternating runs on fresh mounts at a load average of 40 to 90.

| Reader | Version 0.1.0 | Direct | Through the page cache |
|---|---|---|---|
| Calls of 4 KiB | 0.74 to 0.83 | 0.06 to 0.10 | 0.62 to 0.81 |
| h5py, chunks of 16 KiB, into new memory | 0.16 to 0.39 | 0.09 to 0.10 | 0.12 to 0.20 |
| `mmap` | 0.93 to 1.12 | 1.00 to 1.34 | 1.02 to 1.29 |
| Calls of 1 MiB | 0.85 to 1.01 | 1.07 to 1.84 | 1.12 to 1.34 |

The mode is fixed at the open, before the size of a program's calls is known, so it is an option. The page cache seemed slower
than 0.1.0 in the first two rows, which also measured a mount's first read and h5py's page faults. After a warm-up and with
h5py reading in batches, five alternating runs at a load average of 140 gave these medians for 0.1.0 and now: 0.81 and 0.89
in calls of 4 KiB, 0.75 and 0.99 for h5py, 1.05 and 1.18 for `mmap`, and 1.04 and 1.27 in calls of 1 MiB.

## What remains of a small file

Medians of 200 files in ms, in the quietest run, without polling: the lookup 0.76, the create 0.27, the write 0.12, three attribute changes 0.35, and the close 2.3.
The lookup, the append to 14 servers and the commit are three round trips in series, the last two with a sync, and 80% of the time. Polling shortens only the requests
between them; its gain by itself was within the noise. With all changes, `tar x` of 500 files took 3.5 and 2.7 s, alternating with 4.2 and 4.2 s of version 0.1.0, at a load average near 100.

| Not built | Why |
|---|---|
| Skip the lookup in a directory that this mount has made | `O_EXCL` would succeed for a file that another host has closed |
| Start the append at `utimensat` | It overlaps at most 0.3 ms |
| Send the append and the commit together | The commit makes the file visible, so it needs acknowledged cells |
| Put a small file's bytes into its commit | It saves one round trip of three, and needs a second kind of storage in repair, replication and reads |

## Direct streams were built and withdrawn

After [writers had returned to the page cache](bug-writes-bypass-page-cache.md), one file took 1.28 GB/s in calls of 4 MiB, beside 2.37 on tmpfs. The target was twice that rate. The figures of this section are from an idle virtual machine with 32 cores and Linux 7.3, three alternating runs each.

Setting `O_DIRECT` for the writer gave 2.46 GB/s, but [made some writes fail](#why-it-was-withdrawn), so the target is missed. Commit b0f1634a has the design with its tests.

### Roofline

The kernel sends a call's requests of at most 1 MiB one after the other, so the writer's and the receiver's times add up. Checksums, parity and sending were already on other threads (0.8 CPU s/GB on four), writes were answered before they were stored, and a row refers to the receiver's buffer.

| In series, for each GB | Through the page cache | Direct |
|---|---|---|
| Copies of each byte | 2 | 1 |
| Pages allocated and inserted | 244,000 | 0 |
| Round trips | 954 WRITEs, and a GETXATTR for each call | The same |
| The writer's CPU time, s | 0.44, which is all that tmpfs takes | 0.09 |
| The receiver's copy and the wake-ups, s | 0.34 | 0.32 |
| Measured, GB/s | 1.28 | 2.46 |
| Limit, GB/s | 2.37, tmpfs, if the mount took no time | 3.4, a null file system on a machine of this type |

No design that fills the page cache can therefore reach the target. A small request takes about 100 µs, nearly all of it to wake threads on idle cores.

### Options

| Option | Result |
|---|---|
| **Set `O_DIRECT` on the writer's open file, through `pidfd_getfd`** | Built. The kernel keeps its checks, `O_SYNC` and the removal of set-user-ID bits, and repeats a write that [`DirectWriteGuard`](bug-mapping-overwrites-direct-write.md) declines. The flag can be cleared again, and a failure to change it costs only speed |
| `FOPEN_DIRECT_IO` | The same path, but fixed at the open, and without the repetition. Coherence with a later mapping needs a notification that waits for locked pages, on which a killed mount hangs. Not built |
| `splice` references to the cached pages, reply, and copy afterwards | Limited by tmpfs's rate, and a later write can change the pages before the copy. Not built |
| `FUSE_ASYNC_DIO`, so that a call's requests are concurrent | **1.30 to 1.37 GB/s**, against 2.26 to 2.43, although the null file system doubles its rate. The mount's other threads took 1.35 CPU s/GB instead of 0.8, probably because WRITEs arrive out of order and rows are stored twice. It would need reordering, and the kernel repeats no declined asynchronous write |
| Six I/O loops instead of three; four times the memory; polling for 600 µs instead of 150 | 2.07 to 2.54; 2.21 to 2.41; 2.16 to 2.42. No gain: the pipeline behind the reply is not the limit |
| `FUSE_HANDLE_KILLPRIV_V2`, which removes the GETXATTR | Calls of 64 KiB: 0.58 to 0.69 GB/s against 0.42. The mount would have to remove set-user-ID bits at every write, truncation and `chown` itself. Only the flag was measured |

The switch comes after 16 MiB, so that small files pay nothing. Staged files are left out, because their pages outlast the close and analysis programs read them again.

### What the switch needed

| Trap | Rule | Test in `test_mount_streams.py` that fails without it |
|---|---|---|
| The duplicate's close sends a FLUSH to this mount, and waits for it even after SIGKILL | Its thread has a descriptor table without `/dev/fuse`, so the end of the other threads aborts the connection | Not removed for a test. 60 signals within 3 ms of the switch each ended the mount in at most 0.22 s |
| The duplicate is a reference, so the program's close might not be the last | A FLUSH waits until the duplicate is closed | `test_close_right_after_the_change_of_the_flag_publishes_the_file`, with the duplicate kept for 0.3 s |
| A page fault's READ overtakes a direct WRITE | `DirectWriteGuard`; the next write then clears the flag | `test_mapping_keeps_the_records_that_a_stream_writes_to_its_page` |
| During a direct write the kernel adopts the size of any reply, and truncates its cache to it without the inode's lock. By its source, a delayed truncation can zero a later cached write; that loss was not reproduced | An invalidation of the attributes precedes each such reply, so the kernel ignores it | `test_stat_during_a_direct_write_does_not_change_the_size_in_the_kernel` |
| That rule also hid a mode that the mount had [narrowed by itself](bug-recreated-directory-exposes-file.md) | It ends with the restriction | `test_kernel_learns_the_mode_of_a_direct_stream_that_has_lost_its_private_directory` |
| The writer's own reads become direct, at a round trip each | The first one clears the flag | `test_writer_reads_its_direct_writes_and_returns_to_the_page_cache` |

### Results

| `measure_mount.py write-patterns hdf5`, GB/s | Before | With the switch alone |
|---|---|---|
| Calls of 4 MiB | 1.22 to 1.30 | 2.35 to 2.49 |
| Calls of 1 MiB from an unaligned buffer, which are two requests | 1.22 to 1.25 | 1.72 to 1.78 |
| h5py, direct chunks, first file of a mount | 1.22 to 1.26 | 1.80 to 1.88 |
| Calls of 64 KiB | 0.38 to 0.42 | 0.37 to 0.43 |
| Calls of 4 KiB | 0.031 to 0.034 | 0.030 to 0.034 |
| A staged file | 1.26 to 1.39 | 1.27 to 1.35 |
| 8 writers | 1.48, 3.10, 3.87 | 3.97 to 4.38 |
| Beside a follower | 0.25, 1.20, 1.35 | 1.24 to 1.36 |
| Reading the open file back | 5.9 to 7.1 | 0.49 to 0.57 |

A mount's first stream wrote only 1.63 to 2.07 GB/s, and 2.18 to 2.34 if the I/O loops started at once. A worker that limits a stream also waits for the site, so it was seldom 90% busy. The commit starts the loops at 60%, and answers a write before it wakes the worker. Neither change was measured by itself on an idle machine, so neither was kept.

What remains between 2.46 and 3.4 GB/s is about 120 µs for each request. That figure, and the split of the time above, are derived from the rates and the threads' CPU times, not traced.

**The cost** is reading the bulk of a file before its close. Those bytes now come from the site, one request at a time under the file's lock. A writer saves 0.37 s/GB and pays 1.9 s for each GB that it reads back, so it gains if that is under a fifth of the file. Switching only `O_WRONLY` descriptors would spare the writer this, but would leave out HDF5, which detectors write and do not read.

### Why it was withdrawn

An independent test, by a model that wrote none of the code, wrote 64 MiB from memory that the kernel cannot pin: that of `memfd_secret`, and a `perf` ring, which stands for a driver's DMA buffer. The first `write` after the switch failed with `EFAULT`, and the close published the first 16 MiB. The cached path copies from any readable address, but a direct write pins its pages. The wrong guess was that the flag affects only the speed.

The kernel fails the call before it sends a WRITE, so the mount can neither decline nor repeat it. `FOPEN_DIRECT_IO` pins the same way. Leaving out processes that have a mapping of a device would cover the usual case, but not a buffer that is mapped later, or a descriptor that another process inherits; it was not built. So direct writes are safe only if the program or the operator asks for them, and a program can do that today by opening its file with `O_DIRECT`.

The remaining design for unchanged programs is the one with `splice`, with a limit of 1.85 times today's rate.

**Test:** `tests/cluster/test_mount_write_buffers.py`.

## Threads and memory as built

Receiver threads read the kernel's requests and pass them to the event loops. On a host with four or more cores, one of them polls for 150 µs after a request. An open file stays on one loop; the blocks of closed files are spread over all of them.

| Share of `memory_budget` | Holds |
|---|---|
| 11/16 | Rows that are being changed, written or read, in the [client library](../docs/architecture.md#client) |
| 3/16 | Read-ahead |
| 1/16 | Writes that have returned and wait for their loop |
| 1/16 | Names that the kernel has cached. Above three quarters of this, the mount asks the kernel to drop the oldest |

The program, its connections and the allocator's free lists come on top.

`tools/measure_mount.py` measures one stream, h5py, small reads, live reads, `tar`, `close` and random overwrites on a local cluster. `tools/measure_workflows.py` times analysis programs in a staging dataset beside a local disk.
