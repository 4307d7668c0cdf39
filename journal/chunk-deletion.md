# Deleting chunks on a record

## Problem

A reconciler deleted a chunk if its segment was absent from the shard's answer and its serial number was below the
shard's next one. A replica that accepted a truncated snapshot therefore had the chunks of 700,000 acknowledged files
deleted. Metadata that could have been recovered from another replica became a loss of data.

## Every path that deletes

| Path | Basis |
|---|---|
| The leader's `DeleteChunk` after a command | The committed removal or replacement itself |
| A move's deletion of its source | The committed `CommitRepair` |
| Reconciler, segment present | A generation below the current one, or a repair generation that was superseded or aborted. The old rule also deleted the current generation if the record named another server; that is now quarantined |
| Reconciler, segment absent | Was absence. Now a removal record |
| Log chunks | A record in etcd of a later epoch that omits the chunk. An absent key has epoch 0 and decides nothing, and a rolled-back one halts the shard. Unchanged |

## Options for the record

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| A tombstone for each segment | Grows for ever |
| Tombstones that the servers acknowledge | A disk can return with old contents after its server's acknowledgement |
| A bitmap of serial numbers | One bit for every segment ever created, and it needs dense serial numbers |
| Merged ranges of serial numbers | Chosen. Only a live segment or a skipped serial number separates two ranges, and a lost range errs towards keeping |

## A record is not enough

The first design stopped there, and was wrong. A shard that has lost its state counts from an old serial number again.
Its new segments have the ids of existing chunks, their creation fails, the shard removes them, and that removal is a
valid record that deletes the old chunks. Each leadership now starts at the Unix time in seconds times 2^14. A wrong
clock costs only serial numbers, because they never decrease. The price is one range of about 25 bytes per leadership.

## Format 1

Format 1 kept no removal records, so an upgraded site would have quarantined every chunk whose deletion was missed
during the upgrade. Once a shard has format 2, its leader lists the gaps of the segment table and commits them as ranges,
but only if the scan found as many segments as the counter that the state machine maintains. Serial numbers jump only
after that.

That alone left a false alert. In the first rolling upgrade under load, three restarted servers quarantined chunks whose
deletion they had missed, because the records did not exist yet, and nothing asked again before the next full
comparison, which takes an hour on a large server. A lookup now says whether the shard has all of its removals. Until
then such a chunk is kept and checked again, unless the shard has never used its serial number.

## The quarantine

It is soft state of the reconciler, so it needs no disk format, and a chunk leaves it when restored metadata explains
it. A chunk that appeared while the shard was being asked is checked again instead, because the answer may be older.

`tests/cluster/test_quarantine.py` rolls back all metadata of a site, creates and removes segments, and restores the
newer metadata. `tests/simulation/quarantine_test.cpp` creates an unexplained chunk in a simulated site.
