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
| Bypass the page cache for large files | Every small read would be a request, and a second pass would fetch the file again |
| Fill the cache from several threads with `FUSE_NOTIFY_STORE` | It would move the allocation off the reader. But it waits for pages that a pending READ has locked, so a mount that is killed then could never exit |

## Files of 2 MiB

`tools/benchmark.py one-mount mount` measures them. Two pairs of runs of 2 GB on fresh mounts, at a load average near 55, gave 1.39 and 1.97 GB/s before and 1.52 and 1.57 after through one mount, and 0.81 and 1.30 before and 0.76 and 0.71 after through four. Runs this short include the opening of connections and segments. After a warm-up, at a load average above 100, four mounts gave 0.40 and 0.27 GB/s before and 0.44 and 0.36 after, with 3.0 to 3.2 s of their own CPU time for each GB in both versions. So these changes neither gain nor cost anything measurable here.
