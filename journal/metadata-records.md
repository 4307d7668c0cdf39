# The store operations of a close

## Problem

Half of a site's closes may go to one dataset, which one thread applies. The target of 40,000 closes/s leaves 25 µs for each. The first version measured 33,000 closes/s with 100,000 files and 24,000 with a million. Its profile was almost all RocksDB: key comparison, the memtable's skip list and index blocks.

## Starting point

A close read four keys (request id, directory, the name as a file and as a directory) and wrote four (name, event, segment index, outcome). The event and the inode share one record, and up to 32 extents are inline. The shard, dataset and segment records are read and written once per command.

## Changes

`metadata_benchmark` from 100,000 files, in thousands of closes per CPU second. The four builds ran alternately three times on a 32-core machine with a load average of about 135, so only large differences mean anything. Each row includes the rows above it.

| Build | 16 per command | 1 per command | Gain of the median at 16 |
|---|---|---|---|
| Start | 35, 40, 41 | 18, 20, 21 | |
| A command remembers its last directory | 33, 44, 49 | 17, 17, 19 | 8%, within the noise |
| A bit mask says which directories have subdirectories, so a leaf needs one lookup per name | 49, 62, 65 | 15, 23, 22 | 42% |
| Outcomes are stored in groups of 16 serial numbers | 54, 81, 86 | 17, 25, 24 | 31% |

The last build ran a changed workload, in which a command's closes come from one client and use every second serial number, as the client library's batches do. The earlier builds store one key per request either way. A group is rewritten for each command that adds to it, which costs a client that never batches more bytes written but no measurable time.

The expected gain was in the directory lookup. It was in the lookups that find nothing.

## Not solved

A command with one close costs about 45 µs, because it reads and writes the shard, beamline, dataset and segment records for itself. A cache of these records across commands belongs in the replica store, which knows when the state is replaced. With 10 million files the batched rate falls to 55,000/s and a lookup takes twice as long as with 100,000.

## Erased keys

RocksDB skips tombstones one by one. The first maintenance loop scanned the draft, retention and discard tables from their start every few seconds, and a replica erases one draft for each file. This was found by reading, not measured. Leases now follow the applied commands in memory, and the queues are ordered so that a cursor never has to move back.

## The state machine as built

A directory's time of change is that of the last event that bound or unbound a name in it. The dataset's record holds it for the root and 16 recent directories, so a close adds no write.

Every change is an event with the dataset's next sequence number and a running CRC-64 digest. Its first event of each leadership has a random id, so that the digests of [two histories](../docs/replication.md#a-site-that-was-rolled-back) differ whatever they contain. The id of a file or directory is the sequence number of the event that created it.

| Operation | Behaviour |
|---|---|
| Close | Binds a free name. Missing parents are created as events of their own, and flagged as [implicit](../docs/s3.md#directories) at this site. Over an empty file it succeeds without an event. Over a lost file of the same size and checksum it is a deletion, a close and a purge, so that the new bytes replicate. It first waits for the acknowledgement of a second `lost` event, after which North serves the old file to no user. Other repeated writes use `ConfirmFileRange` |
| Rename | Constant time, inside one dataset, never replacing. Datasets and their ancestors cannot be renamed |
| Delete | The file stays readable by id and restorable until the retention period ends or an admin purges it |
| Finish, abort | No new files, links or directories afterwards, except recovered drafts and, in a shallow dataset, new datasets. Seals the names, and so does a repetition; if files are open, the recovery of the last one does |
| Record an MD5 | A gateway stores the [digest](../docs/s3.md#md5) in the file's entry. It is not an event; each site computes its own |
| Relocate | Swaps all of a file's extents, or single ones with equal checksums. It is not an event, because extents are local to a site |
| List | Bytewise order of the name, with `/` appended for a directory. All pages show the dataset at one sequence number |

The outcome of a mutation, success or failure, is stored under its request id (I9). A changed mutation needs a new id.

### Creating and removing a dataset

1. On first use, the dataset's leader makes the directory entry in the parent dataset, recursively, and then commits the dataset's record with that entry's sequence number.
2. Removal commits a tombstone event in the dataset, then removes the parent's entry if it still has that sequence number. A later leader completes an interrupted removal.
3. Re-creation needs a newer entry in the parent. The sequence numbers continue.

The first event after a creation names the parent's event, and the parent's removal event names the tombstone. A replica waits for those events before it publishes (I13).

### Drafts and staged entries

A new leader restarts every lease. The leader checks leases every 5 s; one that its writer ends expires at once. `finish` is refused while the dataset has an acknowledged draft, and an abort is not. A finished or aborted dataset still accepts such drafts, so that a file that was open keeps its bytes. If the recovered name is taken, it gets a numeric suffix. In a shallow dataset the name is `.recovered.<number>.<name>`, because a subdirectory would be another dataset.

A [staging dataset](../docs/staging.md) has a second tree of names, without events. Its keys in table `N` use a tree id for the dataset id, and refer to nodes. A writer's lease is a draft, whose rows one command moves into the file as its next version. Extents of the last closed version move to a list of their own when they are replaced. An extent list is discarded with its last owner: the node, and the files that the finish made of its links.

### Site roles

| Role | Client mutations | Vacated names (I10) and purged space (I5) |
|---|---|---|
| Standalone | Accepted | Released at once |
| Primary | Accepted | Released when the replica acknowledges the event |
| Replica | Refused; servers write drafts, relocate and apply events | Released at once; files are purged only by the primary's events |
| Promoted | Accepted in new datasets; an admin may also finish, restore and purge in replicated ones. Retention periods do not end until purges are resumed | Released at once |
| Switching | Refused | As at a primary |
| Fenced | Refused | Kept |

Every role keeps its events and backlog counters, so a site that becomes a primary replicates whatever its replica has not acknowledged.

### Remote-safe, followers and grants

[Guarantees](../docs/guarantees.md#remote-safe) has the definition. Nothing is stored for it. A lookup or listing compares the events that bound a file and its ancestors with the acknowledged sequence number, and reports a directory as not remote-safe. `GetPendingEvents` computes a directory on request: one call to each shard concerned, which scans its datasets below the path, or the unacknowledged events for a directory inside a dataset. In format 1 the client visits each dataset instead.

A leader spaces its responses to followers 1 ms apart, or evenly over 40 ms if the shard has more than 40. Closes then do not wait behind a burst of responses. The replicator, and a follower that is a whole page behind, are answered at once.

If a read grant is narrower than the dataset, events outside it are skipped, and a capability covers only the rows of one layout page. A key can commit extents only in segments that it opened, and cannot rename a file that it may not read to where it may.

### Segments

`OpenSegment` waits for admission, then assigns an idle segment of the same dataset and access key, or commits a new one and creates its k+m chunks. A server that fails to create a chunk within a failure timeout is avoided for ten failure timeouts. A write capability grows in increments of at least 8 MiB per chunk or an eighth of a chunk, whichever is less, unless admission grants less.

A segment is sealed at its committed length (I2) when:

- its writer asks, or releases it full;
- it has had no commit, grant or change of writer for 5 s (three failure timeouts, if that is longer);
- it is 2 minutes old;
- one of its servers is marked down, a chunk is reported damaged, or a repair begins.

A change of leader seals nothing. A sealed segment without extents is removed, and its chunks are deleted.
