# File locks across the site

**Removed.** A lock service is a feature, so locks are local to a mount again; commit 343db644 removed the design below, except for [Queries](#queries). An exclusive `flock` now [claims a name](flock-by-claim.md) instead.

## Problem

Each mount kept its own locks. In an independent test two hosts both got an exclusive `flock`, and a locked counter reached 106 of 200. HDF5 takes `flock` on every file that it creates or reads, so the main job must not come to depend on a lock service.

## Which locks reach the site

| Option | Verdict |
|---|---|
| All of them | Every HDF5 reader pays two more round trips for each file, and waits for the recovery after a change of leader |
| Shared locks of closed files stay local, exclusive ones go to the site | Not exact: one host can hold each kind |
| A revocable delegation of a dataset's shared locks | Exact, but each reading mount needs a lease and a commit for each dataset, and a dead one delays exclusive locks |
| **Only those of staged files** | Chosen. An exclusive lock of an ordinary file needs a descriptor that can write, as on NFS. That exists only while no other host sees the file, and shared locks never conflict |

The cost is that `flock -x` of a closed ordinary file fails with `ENOLCK`. Lock files that programs reopen for writing already needed a staging dataset.

## Where they are kept

| Option | Verdict |
|---|---|
| In the shard's state | No recovery, but a commit for each lock and release |
| In the leader's memory, with a fixed grace period | Every change of leader stops all locking for a whole lease |
| **In memory, with the holders' ids in the state** | Chosen. A new leader waits only for the stored holders of one dataset, which report every second |

The verdicts are from the design; only the chosen options were built.

A holder is one mount in one dataset. Each request carries all its locks there, so a lost request, a repeated one and the recovery need no code of their own. The mount first resolves conflicts among its own processes, then asks the site, and polls if it may block.

- **A deposed leader.** Only renewals confirm the leadership. A deposed leader can still grant a lock, but its successor decides nothing before that holder has reported. A request names the leadership that it is for, so no request counts at both.
- **Expiry.** The leader frees the locks only after it has committed the holder's removal. From 58 s after the mount sent its last confirmed renewal, an unlock or a close fails unless the site confirms the lease. The mount keeps the locks until the site says that they have ended. At first it gave them up at that time, so a restart of the site broke every idle HDF5 writer; an independent test by a model found that.
- **Close.** The kernel does not wait for the RELEASE that ends a `flock`. So FLUSH marks the lock as closing at the site, and a non-blocking request of another host waits for the outcome.
- **Read keys** are not stored, and a writer overrides their locks. The reader learns that from its next request. It is not told if the leader changes before that request and the writer's lock has ended by then.

## Queries

`LockRanges` merges adjacent ranges in a tree, as Linux reports them. A test compares 300 queries with a local disk. `l_pid` cannot be -1 for the lock of an open file description: the kernel translates the reply's value as a process id.

## Tests

`tests/simulation/site_lock_test.cpp`, `tests/cluster/test_mount_locks.py`, `LockTableTest` and `LockRangesTest`.
