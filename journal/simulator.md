# The whole-cluster simulator

## Problem

The promises are about combinations of failures that a process-level test hits once in hours, and cannot replay. The services were written against interfaces from the first commit so that both sites could run on one thread in virtual time.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Network model | Byte streams, which would exercise the framing; or frames | Frames. A payload is then passed by reference, and the framing has its own contract test |
| Pausing a host | An executor for each host; or holding back its events | Holding back events. Every event reaches a host through its clock, and ready coroutines always run to quiescence, so one ready queue is enough |
| Workload | The beamtime benchmark with tiny files; or one of its own | Its own, because the benchmark never renames, deletes, reuses a name or abandons a draft. Its checks are a second implementation beside the benchmark's history checker, on purpose |
| Isolation of seeds | Threads; or a process each | A process, so that a failed `CHECK` is one failed seed |

A third of the first profile was glibc's allocator. With tcmalloc one seed took 3.7, 5.9 and 4.6 s of user time against 5.9, 6.8 and 10.1 s (alternating, on a loaded machine). It is now linked into every program.

## What it found

The first 1,700 seeds failed at about 4%:

- `verify` counted a chunk as damaged because an idle client's cluster map still called its server down. This was nearly all of the failures.
- The manager's map deltas omitted a server that had gone up, down and up again within the skipped versions. Other servers then believed it down for good, and one segment was never repaired.
- A writer that re-read a row of its own draft gave up after 3 s of an outage, although its timeout was minutes.
- Reading a log showed that, with fewer than k+m servers up in a stale map, every new segment was sealed within 250 ms.

Two failures were errors of the simulator. A flipped bit in a superblock rightly fails the device for good, so healing has to replace it. (Devices later got a second copy, and the simulator now replaces a device only if one fault hits both.) And it duplicated handshake frames, which nothing does on a TCP connection.

## A wrong conclusion

After those fixes 4,000 seeds passed, and that looked like evidence. Then the seeded bugs were tried: with faults at uniformly random times and servers, the simulator found only 5 of 17 in about 140 seeds each. It missed even a flash append that is acknowledged before it is written, because simulated devices were faster than the simulated network, so the write had always finished before anyone could act on the reply.

Three changes followed, made together: device latency varies by seed from 0.1 to 3.2 ms; power is cut while a write is in flight; and five kinds of fault read the shard's record and aim at its leader, its log chunks and the steps of a takeover. With them it found 8 of 16 within 100 seeds, the early acknowledgement among them. (The seventeenth needs etcd to forget a change, which is not among its faults.) `tests/mutations` has the current patches.

## The long run

Of 20,100 seeds, one did not converge (210310). Two bit-flip faults, 1.3 s apart, had each hit one of a device's two superblock copies. The server rightly failed the device and repair restored its chunks, but healing looked only at the flips of a single fault and never replaced it. Healing now looks at the medium itself, and the whole range was run again.

## The long run with damaged stores, bad sectors and rolled-back sites

| Seeds | Build | Failed |
|---|---|---|
| 12,552 of 1 to 12,600 | `7ed1516` | 602, 4164, 7562, 7652, 8038, 9112, 9932, 12490 |
| 13,001 to 19,400 | `31353ee` with the changes of `51b5c22` | 18866 |
| 1 to 20,000 | `3bd6565` | None |

**Epochs of a discarded history.** The first eight failures had three symptoms: a path that never became remote-safe, a reconciliation that never ended, and a North that still served its own history's bytes 20 s after the WAN had healed. Every log ended with North repeating "server N does not lead shard S". A router accepted only a hint with a higher epoch. In seed 602, North had seen server 8 lead a shard in epoch 8. The primary was rolled back, and server 5 took the shard in epoch 7, so North ignored every hint for good. It neither replicated nor compared that shard. The failure is rare in the simulator, because its snapshot is only seconds old and a restart usually gives a shard to the same server. An older copy makes it more likely.

| Option | Verdict |
|---|---|
| Accept any hint after `kNotLeader` | Not built. A new leader gives that answer during its takeover, and a stale replica would then send the router back to the dead one |
| Connect again after a rollback | Not built. A client has no signal for it, and North detects a rollback through this router |
| Accept a lower epoch when all hints for two failure timeouts name another leader | Chosen. A wrong guess costs one retry, because a leader checks its own authority |

Reading the code for other counters that a client assumes to be monotonic found the map version: a running client kept the discarded history's map until the site's version had passed it. No seed showed that, because the rollback phase connects new clients. A client now accepts a lower version after five such replies in a row, and asks the next server after each. One test in `replication_rollback_test.cpp` covers both, with a mutation for each.

**A blank device with a bad sector.** Seed 18866 was an error of the simulator. One fault replaced a flash device, and another made a sector near its start unreadable before it was formatted. The server left it failed, as [the disk format](../docs/disk-format.md) requires, because that sector could hide another owner's signature. Healing replaced such a device only if the sector was one of the two superblock copies. It now replaces any unformatted device with an unreadable sector. The convergence check is unchanged.

## A run as built

| Phase | What happens |
|---|---|
| Set-up | From 3+3 on 8 servers to 10+4 on 20; two sites in half of the seeds, and [racks](../docs/sizing.md#hosts-and-racks) in every seventh. In a quarter, the WAN, drain and backlog limit are below the offered load |
| Load | Six writers close at least 1,000 files, and rename, delete, repeat writes, reuse names and abandon drafts. Readers at both sites read, list and follow |
| Names | With two sites, one more writer reuses a few names for links, directories and files of equal checksums, and restores, renames, finishes and removes. North must have the same tree wherever a path is reported remote-safe, and never serve stale bytes or call a file absent |
| Staging | In seeds with an odd number, two hosts change [staged files](../docs/staging.md) in place and replace them. A live read must return a recent prefix of the writes, any other read a recent closed version, and a second writer must be refused or fence the first |
| Faults | 5 to 14, overlapping, each undone after 10 ms to 20 s. At most two at each site destroy data. Afterwards, a damaged device without a readable superblock is replaced, because it is never formatted |
| Operator | In every third seed, evacuations of servers and devices and maintenance periods start and end at random during the faults |
| Convergence | With all faults healed, every segment must end sealed, drained and intact on k+m different servers and at most m-2 in a rack, less than 20% dead, with no unreferenced chunk and no backlog |
| Verification | Every cell of every file at both sites; with racks, again after a rack and two disks are destroyed. A planted chunk without a record must be [quarantined](../docs/integrity.md#quarantine) until it is released. Or, in a quarter of the two-site seeds: the primary is destroyed under load, North loses two devices and a server, and every remote-safe file must read back |
| Rollback | In the other two-site seeds with an even number and no racks: one whole site returns to an older copy, and a rolled-back primary writes again and is reconciled. Both sites must end with the same files, and with every file of either history |

Throughout, it checks that no read is wrong, stale or falsely "not found"; that acknowledged closes are ordered and keep their sequence numbers; that every feed is gap-free and equal at both sites; that every listing is the state at one sequence number; and that North has whatever was reported remote-safe. A write may be refused as full, but must not fail otherwise. Repair order (I11), admission shares, slow servers, rebalancing and the removal of a server have directed tests in `tests/simulation/` instead.

| Faults | |
|---|---|
| Loops | One of a server's loops pauses or is saturated. Servers have 0 to 3 I/O loops, and with any a metadata loop; clients have 0 to 2 |
| Processes | Kill; pause of a server or a client; power loss of a server, a rack or a site, with torn and dropped unsynced writes; clock skew |
| Network | Isolation, one-way cuts, partitions, resets, duplicated frames, congestion, WAN cuts |
| Devices | Death and replacement, return with old contents, rollback, bit flips, sectors that are unreadable until rewritten, unwritable sectors, slowness, a full file system under one device or a whole site |
| RocksDB | Failure, emptying, rollback, a range of keys that scans skip or that is dropped, altered values |
| etcd | No quorum, lost replies, changes that take effect late |
| Aimed at a shard | Power loss during a commit, a rolled-back log chunk, log chunks of unequal length, a rival leader, takeovers interrupted at a random step |

## Faults that it had missed

Independent tests of real processes found three kinds of bug that no seed could reach.

| Fault | Model | Shown by |
|---|---|---|
| A late request | In every fifth seed a gateway is cut off within 1.5 ms of starting a deletion or a rename. Its caller gives up and rewrites the staged file | The mutation `late-mutation-ignores-version` |
| A replica with an old map | In every fifth seed a beamline with its own depth is added while one server reaches neither etcd nor the manager. The audit now also compares the replicas' digests | The mutation `replica-uses-own-depths` |
| A foreign device | A server starts with a copy of another server's device, of the other site if there is one | No mutation |

A foreign state directory is not modelled, because its mark is a file and the simulator has none. The first version left the dataset of the late requests staged, so a later wait for `/` failed in one seed of 44.

Of seeds 101 to 1400, only 1347 failed; it [now passes](bug-client-uses-configured-map.md).
