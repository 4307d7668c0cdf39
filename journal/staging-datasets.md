# Staging datasets

## Problem

Of 21 workflows tried with real clients, 16 failed. Most create a file, close it and open it again, rename a temporary
file over another, or read a file while it grows. The six promises forbid all three for closed files, and the rule that
a vacated name waits for North made even a lock file depend on the WAN.

The options below were weighed by reasoning unless they have figures. Only the chosen ones were built.

## Where staged names live

| Option | Objection |
|---|---|
| Ordinary events, with replication held back until `finish` | North would have to replay every replaced version, or the history would have to be rewritten. A lock file adds events for ever |
| Ordinary directories and links, and only files staged | Replacing a link or renaming a directory would wait for North again (I10) |
| A scratch file system beside the store | `finish` would copy, and staged data would lack promise 1 |
| A second tree in the dataset's shard, without events | Chosen |

The tree's names are ordinary name records under an id of their own, so path resolution, listing and erasure in steps
are the existing code. A name holds only the id of a node, which gives hard links and a stable identity. North knows
only the dataset's directory. It therefore treats a staged name like any name that it lacks: it asks the primary, and
after a loss of the primary says that the name may have existed.

## What a reader sees

SWMR needs the writer's writes in their order. The writer commits rows as they are stored, out of order, and cannot
hold them back, because its memory is bounded.

| Option | Objection |
|---|---|
| Readers read the draft | A header can arrive before the data that it points to |
| Readers ask the writer's host | A second read path without redundancy, and hosts would have to accept connections |
| Every extent keeps the range of versions in which it is visible | A dead writer leaves extents that must be undone in steps, and 20 versions a second must be collected |
| Rows wait in the draft, and one command moves them into the file | Chosen |

The writer publishes 50 ms after a change. It stores the changed parts of incomplete rows as the
[fragments](saving-open-files.md) that the mount already used, and writes wait meanwhile, so a version is a prefix of
the writes. A writer that dies leaves such a prefix, which is what SWMR's recovery expects. The draft is also the lease:
its id fences a writer that comes back, so no clock decides safety.

A live reader asks the shard for the newest version before each read. With a cached layout, it could see a new header in
one page and old data in another.

The shard keeps the checksum of every version itself. A CRC is linear, so a version changes it by the terms of the
extents that come and go. A truncation needs a shift backwards, which is a shift forwards by the rest of the
polynomial's period of 4,294,803,457 bytes. The writer's own sum would take time in proportion to the file's size, 20
times a second; it is computed once, at the close, and the shard compares the two.

## Whole versions

`get`, S3 and North's redirects must not copy half a file, also when a writer opens it again.

| Option | Objection |
|---|---|
| Fail a read when the file has changed | A file that is rewritten every second could never be copied, and S3 would have no answer for a reopened file |
| Copy the extent list at each open | An append to a file of 1 TiB would copy 400,000 records |
| Move the extents that a writer replaces to a list of their own | Chosen |

Each extent carries the version that added it. A closed version consists of the extents that are old enough, in the
file's list and in the lists of later writers. These are ordinary lists, so compaction, repair and I5 needed no change.
They are freed 30 s after the close unless a reader renews a lease, which is soft state of the leader: losing it costs
the reader an error.

## Finish

`finish` freezes the tree, gives each entry its event in steps of 256, and lets the staged tree answer until the last
step. Moving entries instead would have needed listings that merge two trees. An extent list has a set of owners: the
node, and one file for each of its links.

A finish turns staged bytes into backlog at once, and a full backlog refuses the detectors' writes. The steps therefore
wait while the dataset holds a quarter of the backlog limit.

## Figures

The C library on a local site of 16 servers with 10+4 in memory, three alternating runs at a load average of 76:

| Workload | Ordinary | Staged, opened in place |
|---|---|---|
| A stream of 400 MB in writes of 4 MiB | 899, 782, 698 MB/s | 521, 737, 725 MB/s |
| Create, write 2 kB and close | 3.6, 2.3, 1.9 ms | 4.0, 3.6, 4.1 ms: two commits instead of one |
| Open, append 100 bytes and close | | 8.6 ms, with the layout and the read of the last row |
| From a write to another client's read, of 100 | | 55 ms median, 86 ms at most |

Making writes wait for each version was expected to cost a stream more than it does, so a pipeline that commits later
rows while a version is pending was not built.

## What was missed at first

- A reconciliation copied North's finished files into a primary that had been rolled back to the staged state. They
  would have replaced staged files silently and then had no second site. It now moves those aside and finishes.
- The restore of a finished file recreated its removed dataset. Below a staging prefix, that became a staging dataset,
  which refused the restore. A restore now creates an ordinary dataset.
- s3fs-fuse failed in `touch` of a directory, which it does by copying the marker onto itself.

## A full backlog

Admission control paces a beamline, so at first a full backlog delayed and refused staged writes too, although they add
nothing to it. A second set of shares was not needed: the backlog's refusal skips staged files, and while no other tier
limits ingest, their grants use no share. If flash is above its watermark as well, they are paced like all writes.
