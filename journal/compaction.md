# Compaction by rows, and trimming removed datasets

## Problem

A segment kept all its space while one extent was in it. Deleting every second file of a dataset freed nothing, and neither did an abandoned upload that shared a segment with a file. Events were never erased, so the metadata grew with everything that had ever been written.

## What moves

| Option | Objection |
|---|---|
| Whole files, with the existing `relocated_file_id` | A file of 1 TB with one row in a sparse segment would be rewritten whole, and needs 1 TB free to free a few MB. Drafts cannot move, so one multipart part pins a segment for 7 days |
| Punch holes in chunks | Needs no copy, but repair, drain and scrub treat a chunk as one codeword and would have to learn about holes. Cells of small files are smaller than a disk page |
| Rows | Chosen. The work is bounded by the segment, and a row has no name, so renames and deletions cannot race with it |

These were weighed by reasoning; only the last was built. `LargeFileMovesOnlyItsRowsInThePartlyDeadSegment` requires that a 30 MiB file moves less than a quarter of its bytes.

The rows go through the public `FileWriter`, each at the start of a row of a sparse draft. The same length then gives the same cells, so the shard can require that all k+m checksums are equal and need not trust the compactor.

## A full site

New files are refused at 95% of capacity and files in progress at 97%. Compaction as an ordinary writer would be refused exactly when it is needed, and would use up its beamline's share and quota. Its segments are therefore not charged. What bounds it is that each server has one victim at a time and that it pauses at 50% of flash.

## Thresholds

A segment that is a fraction d dead costs (1 - d) / d rewritten bytes for each freed byte: 4 at 20%, 19 at 5%. The values were chosen, not tuned on a trace. The wait of 5 s keeps it from moving rows that a running purge is about to free.

## Retention

Retention compared the deletion's wall time with the leader's. One server whose clock was a week ahead would have purged every restorable file of its shards, at both sites. It now uses the shard clock, which an idle leader commits every one to two minutes while something waits for it. Trimming [followed later](bug-clock-skew-and-dataset-root-time.md).

## Events

| Option | Objection |
|---|---|
| Erase the events of purged files | `follow --from 1` promises every event, and the digest chain, fsck and a new replica need them all |
| Erase a removed dataset completely | Its sequence numbers must survive (I8), and a rolled-back North would keep its files for ever |
| Replace a removed dataset's history with one event | Chosen |

Trimming gives the dataset a new id and erases the old id's keys in steps. A replica that is behind does the same when it receives the event, which also frees its files, so there is one code path.

The event does not wait for its parent's `mkdir` as other first events do. With two trimmed incarnations that would deadlock: the parent's first `rmdir` waits for the child, and the child for the parent's second `mkdir`.

Not flat: a dataset that lives for ever, and one record and three events for each dataset name.

## Compaction as built

A segment without live bytes is removed within seconds, and [short ones are merged](merging-short-segments.md). A partly dead one is compacted:

| Capacity used | Compacted if dead by at least | Rewritten for each freed byte, at most |
|---|---|---|
| Below 80% | 20% | 4 bytes |
| From 80% | 5% | 19 bytes |

Each server compacts the shards that it leads, one segment at a time and the emptiest of each shard first. It skips a segment whose live size changed in the last 5 s, and one with more than m damaged chunks.

1. It reads the segment's live rows in batches of 16 MiB and verifies them against their checksums. A large file moves only the rows that lie in this segment. Rows of drafts and of restorable files move too.
2. It writes them through the normal write path, into a draft.
3. One mutation replaces each extent with its copy, if the extent still exists and all checksums are equal. This is no event: files keep their ids, and nothing crosses the WAN.
4. The segment now has no extent, so its shard removes it and then deletes its chunks.

A crash at any step leaves the old extents in place, and at most a draft that expires. A reader whose chunks have been deleted fetches the layout again.

Compaction reads only in disk time that clients, drain, replication and repair do not use, and counts as `scrub` in the device counters. It pauses while flash is at least half full, unless the capacity tier is full. Its writes bypass admission control, quotas and the capacity limit: the copies wait on flash until the segments that they replace have left the disks. It therefore works at a site that refuses new files, also after repair has used the whole reserve.

| Record | Stays |
|---|---|
| Extents and index keys of a file | Until its bytes are dead |
| Removal of a segment | For good, as ranges of serial numbers: at most one for each live segment, and one for each leadership of the shard that created a segment |
| Outcome of a request | 11 minutes |
| Earlier version of a name | `history_retention`, by default 24 hours |
| Events of a dataset | As long as the dataset, because followers and a new replica start at sequence 1. A purged file leaves three |
| Events of a removed dataset | Until it has no restorable file, North has acknowledged everything, and its last event is older than `history_retention` |
| Record of a removed dataset | For good, with one event, so that its sequence numbers continue (I8). Its parent keeps two events |

That one event has the type `trimmed` and the sequence number and digest of the last event that it replaces. It is the only case in which a feed skips sequence numbers. A replica that is behind it drops what it holds of the dataset and continues from there.

The metadata of a site therefore stops growing if old datasets are removed, except for a few hundred bytes for each dataset name. It keeps growing, by about 300 bytes a file before compression, if files are written and deleted for ever in one dataset.
