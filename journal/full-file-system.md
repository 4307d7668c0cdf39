# A full file system under sparse devices

## Problem

`ENOSPC` counted as an I/O error. On a full tmpfs every device failed at its next write, shards lost their logs, and reads stopped, while admission said `open` because the devices themselves had room.

## Keeping reads alive

A read needs a leader, and a takeover writes a journal block and a log chunk on m+1 flash devices. Some space must therefore be ours before the file system fills. The sizes below are computed, not measured.

| Option | Verdict |
|---|---|
| Refuse data early, from `statfs` | Used, but not enough: another program can take the rest at once |
| `fallocate` at every allocation | Rejected. It adds a system call to appends, and takes small pages on tmpfs before the prefetcher can |
| Backed units that only logs allocate | Rejected. A log chunk takes a whole unit, 2 MiB in the default local cluster, so 32 units on each of its 64 flash devices would be 4 GiB |
| A ballast file beside the device | Rejected. It needs a writable directory, and an unlinked one is lost at a restart |
| Ballast in the last units of the device, released by punching holes | Chosen. 8 MiB for each flash device, no change of format, and it survives restarts |

A program that keeps writing to the full file system can take a released step before our write is repeated. Steps are therefore 32 KiB, and the write is repeated until the ballast is gone.

Evicting the whole flash cache at once would free far more, but admission would then open and close in turns. Eviction starts only when half of the ballast is gone.

## What a write that may fail changes

Until now any failed write ended the volume, and three places relied on that.

- A failed snapshot had already advanced the epoch, so the next attempt would have overwritten the current region. The epoch is now restored. If only the header failed, it is written again before anything else.
- A chunk with a failed append could not be sealed, although it held every acknowledged byte.
- Attachment writes a snapshot. A disk has no ballast, so it is attached without one and commits when there is space.

## A wrong guess

The simulated `fallocate` first drew a random latency. That shifted every later draw, and two scripted tests that depend on their seed's placement failed. It now takes no time.

## As built

A sparse device counts as full while its file system has less than 64 MiB free (1/32 of it, if that is less), and for up to 4 s after a write has found no space. It does not fail: it serves reads and deletions, refuses file data with `kFull`, and reports its space as used, so [admission](../docs/operations.md#admission) refuses new files. Deleted chunks return their space to the file system. Writes and drain resume by themselves.

Reads need the shard logs, which write at every takeover. Each sparse flash device therefore holds 8 MiB of its file system (1/16 of the device, if that is less), and gives them up in small steps when a log or its journal finds no space. Once half of that is gone, it also evicts cached chunks. If both run out, the affected shards are unavailable until there is space.
