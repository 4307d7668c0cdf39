# A dead mount stopped the replication of deletions, and every purge

**Found by** an independent test of the mount, by a model that wrote none of the code. Version 0.6.0 does not have the bug.

**Symptom:** a mount with an open log was killed. For 30 s no dataset with a deletion replicated, on any beamline, and `admin purge` failed for a minute.

**Cause:** the search for the target of a move waited for every [sealed draft](last-close.md) of every shard, and failed if one mount was silent.

**Fix:** it waits only for the sealed drafts that have the size of a deleted file. A seal commits the size before the `close` returns, and so before a move deletes its source.

**Limit:** a silent mount's empty file still delays the search for a deleted empty file.

**Test:** `MissingFileTest.SearchForCopiesWaitsOnlyForSealedDraftsOfTheSameSize`.
