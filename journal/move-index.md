# An index in memory for the targets of moves

## Problem

Before North publishes a deletion, and before the primary purges a file, every shard of the primary is asked for unreplicated files with the same size and checksum. Each shard read its whole backlog and all of its dataset records for that, once for each page of deletions. [The bug](bug-deletions-scan-the-backlog.md) has the measurements. A missed target is a loss of data, so the answers had to stay the same.

## Options

| Option | Judgement |
|---|---|
| Bound the scans with `ReadScheduler` only | It was already in place. It protects the heartbeats, but a page of deletions still costs a whole backlog |
| A stored index | A random write for each close, a verified read in every shard for each deletion, and a new format |
| A watermark: hold a source until everything older has replicated | A full North waits for purges that wait for the backlog. One stuck dataset blocks all purges, and a promotion restores every recent `rm -r` |
| Publish the deletion first, and record the result later | A promotion in between must treat every such deletion as a move, and purges still scan |
| An index in each leader's memory | Built: `MoveIndex` |

## As built

- An item is a hash of the key, a dataset id and a sequence number. Events never change under one dataset id, so an obsolete item is harmless: a search reads each hit, and applies the former predicates to it. Only a missing item could change an answer.
- A command only marks its datasets as changed. One task for each leader reads their new unacknowledged events every second, or when a search waits. While replication keeps up, it finds most events acknowledged and does not read them. It takes turns of 128 keys as a scan of `ReadScheduler`.
- A copy passes from a staging dataset to the backlog, and from there to the lost files. A search therefore waits for an update of the index after the staged lookup, and again before it looks up the lost files.
- A withdrawn acknowledgement makes the task read the dataset's events again. A replaced or trimmed history has a new dataset id.
- The entries of a dataset with an unreplicated loss are scanned once in each leadership. Later lost files come from `CommandEffects`.
- Items are ordered by dataset within a key, so a search skips the source's own dataset, and the acknowledged events of any other, with one seek. `rm -r` of identical files thus reads no event.
- Items are in sorted blocks of up to 256, at about 26 bytes each (calculated); a `std::set` needs 64. Sixteen bytes would need short dataset numbers that are reused, and a rule for their obsolete items. A sweep removes obsolete items once they may be a quarter of all.
- At 40 million items on a server, indexing pauses and searches fail, which is safe: purges wait, and North records every deletion as a possible move.

Two parts of the first design were dropped:

- It answered "ambiguous" after 64 rejected hits. Among many identical files that can hold a purge for as long as the backlog lasts, and a full North needs the purges. Instead a search erases the items of purged files when it meets them. Other rejected hits are read again by each search: deleted files with the source's bytes that are older than an unreplicated source or lie below the purged path, and purges of unreplicated files with those bytes. Only purges meet them.
- It shared one `MoveTargetFinder` among the shards of a server. A search sends its pages of 1,000 sources one after another, so a server's deletions together could exceed the timeout of 30 s. Each shard of North still calls every shard of the primary, but each call is now short.
