# Old metadata truncated the segments that it had as open

**Found by:** an independent test of one site's core, by a model that wrote none of it.

**Symptom:** a site ran with old state directories and flash devices. After the newer ones were put back, a file that had been appended to a segment between the two copies was unreadable.

**Cause:** the old metadata sealed the segment at its old length, and the disks shortened copies that were already sealed at a greater one.

**Fix:** a sealed copy is never shortened. The shorter seal succeeds, because an error or a damage mark would make repair replace the longer copy.

Old metadata that has the segment as open and empty would remove it, and a removal record has no length by which a server could refuse. Before it removes an empty segment, the leader therefore asks the servers that are not down, and keeps the segment if one has sealed bytes of it.

**Cost:** one call to each server of an empty segment before its removal. If the newer metadata never returns, such a segment keeps its space and is asked for again every second.

**Tests:** `tests/regressions/test_restored_metadata_truncates_open_segment.py`, `ChunkStoreTest.SealNeverShortensASealedChunk`, `QuarantineSimulation.KeepsSealedBytesOfASegmentThatTheShardHasAsEmpty`.
