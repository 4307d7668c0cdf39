# Open and staged files in the mount

## Problem

An open file was `ENOENT` for every other process, so an SWMR reader failed and a virtual dataset read zeros. A
[staged file](staging-datasets.md) changes on any host, but the kernel keeps one size and one page cache for each inode,
and repeats a call only once after `ESTALE`. Options without figures were weighed by reasoning.

## Which version an inode has

| Option | Objection |
|---|---|
| One inode for a file, and a version for each descriptor | Every read must bypass the page cache, which makes calls of 4 KiB [ten times slower](mount-speed.md). `fstat` and mappings would still mix versions |
| One inode, whose pages an open drops, as NFS does | An earlier reader gets a mix |
| A new inode also for each local writer | The kernel keeps locks by inode, so `flock log sh -c 'echo >> log'` would exclude nobody |
| A new inode for each version that another host has closed, with the same inode number | Chosen |

Local writers keep the inode, so the processes of one host behave as on a local disk. A file that another host is writing
has a live inode without caches. Nodes are indexed by file, so hard links share pages and locks.

`tail -f` of a log that is closed between its lines would never advance. When `fstat` finds a longer version, the mount
continues the old checksum over the new bytes. If that gives the new checksum, the version only appends and the inode takes
it, so its readers still have one whole version.

## Seeing the last close

An ordinary open asks the site, and answers `ESTALE` if the name has another file. For a name that is replaced many times a
second, the retry can lose the same race and the program gets the error. Staged names are therefore never cached: the lookup
is the round trip, and an open for reading takes the lookup's version, which the site keeps. It cannot fail, and `stat` is
never stale. The price is one round trip for each path operation: 8,625 in the git workflow.

An open for writing must have the newest size, or `O_APPEND` would overwrite. If the lease comes with another version than
the inode's, the mount gives the lease to a new inode, answers `ESTALE`, and keeps it for 1 s for the retry. `O_TRUNC` is
applied only afterwards, because the name may belong to another file.

Until [the retry's lookup took the lease](bug-estale-for-replaced-staged-name.md), the error reached a program whose name was replaced twice during one call. Six processes that did nothing but write,
rename, link and delete two names got it in 1 of 3,700 calls on one mount, and in 26 of 3,100 on two.

## Several writers of one file

The [search for other holders](last-close-detection.md) misses a process whose `open` has been answered but has not yet
returned. A handle that has never had a FLUSH is certainly open, so no close is the last while there is one.

`stat(2)` has no field that could mark an open file. The sticky bit would be copied by `cp -a` and fail comparisons of modes;
a link count of 0 means deleted; no blocks means a hole to `tar`. The mark is an extended attribute.

## Time beside a local disk

`tools/measure_workflows.py`: medians of three runs, on one site of 16 servers with 10+4 in memory, on 32 cores at a load
average of 120 to 230. The local disk does not sync at a close. A lookup took about 1.1 ms, a commit 2 ms and an append 2.5 ms.

| Workflow | Local disk, s | Mount, s | Ratio |
|---|---|---|---|
| Zarr 3 with xarray | 1.9 | 2.4 | 1.3 |
| joblib | 1.9 | 2.7 | 1.4 |
| tifffile | 0.29 | 0.50 | 1.7 |
| nexusformat | 0.37 | 0.87 | 2.3 |
| Zarr 2 with xarray | 1.1 | 3.1 | 3.0 |
| h5py, 20 opens in mode `a` | 0.27 | 0.71 | 3.1 |
| git, 200 files | 4.7 (1.7 to 5.3: git syncs) | 21 | 4.4 (4.0 to 10) |
| `rsync -aP`, resuming, 200 files | 0.55 | 6.3 | 11 |
| `cp -a` twice, 200 files | 0.10 | 3.8 | 39 |
| `tar x` twice, 200 files | 0.10 | 4.9 | 50 |
| 200 times `>>` | 0.007 | 2.0 | 290 |

The worst is `>>`. A durable append by one host at a time needs a lookup, the commit of the lease, the append and the commit
of the close: 7.6 ms of the above, or 1.5 s for the workflow. Three alternating runs of each step:

| Change | `>>`, s | h5py in mode `a`, s |
|---|---|---|
| None | 3.5 to 4.4 | 1.2 to 1.5 |
| The fragments share the closing commit, and the layout is fetched once | 3.0 to 3.4 | 1.2 to 1.9 |
| The client remembers the last row and the row checksums of files that it has reopened | 2.0 to 2.4 | 1.0 to 1.3 |

Reusing the layout first kept its version's lease after the close, and the tests of freed space failed.

| Not built | Why |
|---|---|
| Keep the lease after a close | It saves one commit of four steps, but another host's open would be refused after `close` had returned |
| Let a host cache names under a lease on the directory | It would remove most of git's lookups, but the shard would have to recall leases, and a dead host would block the others |
| Acknowledge a close before its commit | That is what the local disk does, and it breaks promise 1 |

A write of 1 MiB was read on a second mount after 62 ms in the median and 88 ms at most (`tools/measure_mount.py live-reads`,
100 writes, load average 120).

Ordinary files did not get slower. Extracting and reading 600 small files cost the mount 3.2 to 3.5 s of CPU time before and
3.2 to 3.3 s after, alternating three times. A stream was written at 0.38 to 0.70 GB/s before and 0.48 to 0.59 after.
