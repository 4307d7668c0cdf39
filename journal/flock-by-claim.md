# An exclusive flock claims a name

## Problem

[A lock service](site-locks.md) is a feature and was removed, so two hosts could both hold an exclusive `flock`. Exclusive record locks need a descriptor that writes, which only one host has. `flock` needs none: `flock FILE COMMAND` opens its file for reading.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| `ENOLCK` unless the descriptor writes, as on NFS | Exact, but it breaks every second run of `flock FILE COMMAND` |
| The write lease of a staged file, and `ENOLCK` for an immutable one | An advisory lock would refuse other hosts' writes and `finish`, and a writer without a lock would refuse the lock |
| A new field that names the locked file to the shard | It would also serve keys for a part of a dataset, but is the start of a lock service |
| **The claim that a create makes, of a name with the inode number** | Chosen. The lease, its renewal and the conflict exist, and the number survives renames, links and the publication |

The shard changed in one place: it accepts the claim of such a name also in a staging or finished dataset. The first version failed with `ENOLCK` in finished datasets, which hold most files. It also made a removed dataset again, as any draft does; an independent test by a model found that.

## Rules

- The mount first grants the lock among its own processes, and then claims. The claim follows the state of the local table instead of its events, so a lock that passes between local processes needs no commit, and a late release cannot end a later holder's claim.
- Such local handovers starved another host for as long as they lasted, as an independent test by a model found. The first handover after 5 s now ends the claim for two retry delays, which costs a busy local pool 10%.
- Every exclusive holder checks the claim at its unlock, also the writer of a new file, which needs none. At first a claim that had passed to such a writer was never ended; the same test found that.
- Where the claim is refused, the lock fails with `ENOLCK`. The exception is a descriptor with the write lease: HDF5 would not open a file for writing, and the lease already excludes other writers.
- The kernel does not wait for the RELEASE that ends a lock, so a non-blocking request repeats its claim for 1 s.

## Cost

Two commits for each exclusive `flock` of a closed or staged file, as when HDF5 opens a staged file for writing; the second follows the close. Such a lock now waits for an unavailable site. New ordinary files and shared locks cost nothing.
