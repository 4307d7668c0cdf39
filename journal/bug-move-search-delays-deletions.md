# The search for moves delays the replication of deletions

**Found by:** an independent test of the restoration of moved files, by a model that wrote none of it.

**Symptom:** with 1,000,000 staged files in another beamline, a `put` just after `rm` of the same name failed 10 of 10 times on an idle WAN. A backlog of as many files in one shard has the same effect: the deletion takes 2 s, and the `put` waits 1.5 s. The error is explicit, and nothing is lost.

**Cause:** before North applies a deletion, it has the primary search all staged files and the whole backlog for a copy. The name is released only afterwards.

**Fix for staged files.** In format 5 a shard indexes them by size and checksum, and empty files and links by name. With 1,000,000 of them the `put` took 0.05 to 0.06 s in three attempts. Nodes from earlier formats have lower ids than the first indexed one, and are still scanned, so the upgrade rewrites nothing.

**Cost.** One key for each staged file, and two reads and up to two writes for each change of one. This was not measured.

**The backlog** was [fixed later](bug-deletions-scan-the-backlog.md), with an index in memory. These were considered at first, and not built:

| Option | Why not |
|---|---|
| The same index for events | Every close would write a key at a random position of the verified store, and every acknowledgement would erase one for each file |
| A shorter timeout of the search | With a large backlog, which is when moves get lost, no source would be restored, and every deleted file would need `purge --force` after a promotion |
| Publish the deletion first, and record the search's result later | It needs a new mutation at North, and a promotion in between must treat every such deletion as a move. |

**Tests:** `StagingUpgradeTest.ContentIndexFollowsTheNodesThatAreCreatedInFormat5` and `MoveSearchTest`, which counts the keys that a search scans among 2,000 files. A test of the symptom needs a million files and 3.5 GB, and its set-up failed under load.
