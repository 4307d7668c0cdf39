# Detecting the last close

This was the design until 0.6.0. [last-close.md](last-close.md) has replaced the search; the section on killed writers still applies.

## Problem

Three promises meet in `close()`: the bytes are saved when it returns 0, the file then opens on any other host, and a killed writer's file never appears. FUSE sends FLUSH for every `close()`, dup and fork included, and waits for the answer. It sends RELEASE for the last reference, but does not wait. Neither says why the descriptor was closed.

## Options

| Option | Fails |
|---|---|
| Publish at the opener's first FLUSH after a write | `exec 3>f` with several writes, `numpy.memmap`, a child that writes after its parent's close, and every killed writer |
| Save a draft at each FLUSH, publish at RELEASE | `close()` returns before the file exists, its error is lost, and each file needs two commits |
| The same, with the shard delaying lookups of a saved draft | The shard cannot tell a RELEASE that is late from one that will not come, so it needs a timeout on every poll |
| Search `/proc` for other holders during FLUSH; use RELEASE when the search cannot decide | Chosen |

The first three were rejected by reasoning and not built.

## The search

A descriptor reaches another process by inheritance, or rarely over a socket. So the candidates are the processes that opened or wrote the file, and those created after it. The mount records `ns_last_pid` at the create. Within 2 s and 8,192 ids, the new processes are that range, which is usually empty; otherwise they are found by their start times. Of these, only descendants of the writers or of their ancestors, which adopt orphans, are inspected. The search repeats until a round has no candidate.

Descriptors are compared by `statx` with `AT_STATX_DONT_SYNC` on `/proc/PID/fd/N`. That sends no request to the mount itself, and works across mount namespaces, which the text of the link does not. `/proc/PID/maps` is read only for files opened with `O_RDWR`.

Any doubt means "not the last": the FLUSH saves a draft, and RELEASE publishes. A later open or FLUSH of the file also cancels a verdict.

The processes at the other ends of the writers' UNIX domain sockets are [candidates too](bug-descriptor-sent-over-socket.md).

## Killed writers

A process that dies closes its descriptors after it has released its memory, so a FLUSH from a thread without `Vm` lines in `/proc/PID/status` is an exit, and `/proc/PID/stat` has the signal.

"Any killed holder spoils the file" is wrong: `multiprocessing.Pool` forks workers that inherit the descriptor, and ends them with SIGTERM. "Only the last holder counts" is wrong too: a parent that redirects a child's output closes normally after the child was killed. The first rule was that the killed process opened or wrote the file, or was the last holder of a file that nobody has written. It unpublished the outputs of pools whose workers write; [saving-open-files.md](saving-open-files.md) has its successor.

A writer with a mapping and no descriptor dies without a FLUSH. The mount keeps a pidfd of it and reads its exit status at RELEASE.

## Hazards found while designing

- `execve` closes close-on-exec descriptors while it holds a lock that reading `/proc/PID/stat` takes. Inspecting the sender of such a FLUSH can deadlock. `/proc/PID/status` takes no lock and shows `VmExe: 0 kB` at that moment, so such a FLUSH skips the search. Searches run outside the file's lock and have a timeout, because any candidate can enter `execve` meanwhile.
- A killed writer's descriptors leave `/proc` before its FLUSH arrives. A concurrent close by another holder would look like the last one, so a writer that is exiting by a signal counts as a holder.
- The name of an open file is returned with a timeout of 0, because it ends with a killed writer. At first it was also [private to its writers](staged-files-in-the-mount.md).

## What failed

Recovery took 65 s instead of 5 s in the tests of a fresh cluster. A new shard leader restarted every lease at its first check, including one that the mount had just ended. It now starts only the leases that it does not know.

## Cost

In a profile of one mount under `bench ingest` (1.27 GB/s of 2 MiB files, from a writer with 121 descriptors), the search took 16% of the mount's CPU time, mostly for the writer's own descriptors. It grew with their number: see the last section.

On a machine with a load average above 100, the same benchmark often gave 0.3 GB/s. The guess was that other jobs' forks pushed the search into scans of all of `/proc`. The id range was raised from 512 to 8,192 with a `tgkill` probe that skips threads, and new processes outside the writers' lineage were excluded. That did not help: 0.16 to 0.36 GB/s at a load average of 140 to 186. The change stayed, because unrelated forks can no longer use up the search's rounds. The benchmark and its mounts shared one scheduler autogroup, while each server had its own. In separate autogroups, four mounts gave 0.71 to 0.73 GB/s at a load average of about 120.

## Many descriptors

With 8,000 other descriptors open, a close took 43 to 50 ms instead of 4. The kernel knows the answer, which is the reference count of the open file, but no system call or `/proc` file shows it. A probe of the ways to examine one descriptor of another process gave these CPU times at a load average near 100:

| Option | Cost | Verdict |
|---|---|---|
| `readdir` and `statx` of the link | 0.9 to 2.7 and 3.1 to 4.0 µs | As before |
| `readlink` | 3.0 to 4.2 µs | No gain |
| `kcmp` with the mount's own copy of the descriptor | 1.1 to 1.5 µs; the guess was 0.2 | Still linear, and a mount that is killed while it holds a descriptor of itself waits for its own FLUSH |
| Compare the number of descriptors, or search only the lowest | Constant | `dup2` onto an open descriptor changes neither, so a file would be published too early |
| Leave large tables to RELEASE | Constant | `close` would return before the file exists |
| Read the reference count with a BPF probe | Constant | Not built: root only, and a hook in every FUSE close of the host |
| Remember the descriptors that cannot change unnoticed | Constant for those | Chosen |

A descriptor of a regular file of this mount cannot be closed or replaced without a FLUSH, whose `lock_owner` names the descriptor table. `DescriptorCache` keeps the inode of each such descriptor for tables above 256, and forgets an inode at its FLUSH. The search seeks in `/proc/PID/fd` past what it knows. Directories and `O_PATH` descriptors send no FLUSH and are not remembered. Neither does a close that reports a failed write-back, so such a failure turns the cache off.

The price is that read-only descriptors now send FLUSH too, which a receiver thread answers at once. Reading 400 small files took 0.85 and 1.62 s before and 1.03 and 1.31 s after, so the load hid its cost.

| Median close, two alternating runs, load average 80 to 140 | Before | After |
|---|---|---|
| No other descriptors | 4.6, 3.7 ms | 5.4, 4.0 ms |
| 8,000 on the mount | 50, 43 ms | 3.6, 3.7 ms |
| 8,000 of `/dev/null` | 49, 49 ms | 45, 46 ms |

Sockets and files of other file systems can be replaced unnoticed, and are still searched at every close. So are the descriptors of any other process that may hold the file.

A call in the kernel's last `fput` that waits for the mount would need no search. The candidates are a remote `flock`, the RELEASE of `fuseblk`, and the write-back of an inode
with the write-back cache. None can return an error from `close`, so a failed publication would be acknowledged. Without the reference count from BPF, every exact method is linear.
