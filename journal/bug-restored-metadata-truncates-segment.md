# Old metadata truncated the segments that it had as open

**Found by:** an independent test of one site's core, by a model that wrote none of it.

**Symptom:** a site ran with old state directories and flash devices. After the newer ones were put back, a file that had been appended to a segment between the two copies was unreadable.

**Cause:** the old metadata sealed the segment at its old length, and the disks shortened copies that were already sealed at a greater one.

**Fix:** a sealed copy is never shortened. The shorter seal succeeds, because an error or a damage mark would make repair replace the longer copy.

**Not fixed:** if the old metadata has the segment as open and empty, it removes the segment, and the servers delete its chunks. A removal record has no length, so they cannot tell that from an ordinary removal. This was read, not run.

**Tests:** `tests/regressions/test_restored_metadata_truncates_open_segment.py`, `ChunkStoreTest.SealNeverShortensASealedChunk`.
