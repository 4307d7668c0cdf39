# A sparse file with many extents saturated the WAN

**Found by** an independent test of the core, by a model that wrote none of the code.

**Symptom:** a file with 400 kB in 4,000 extents, 250 MiB apart, sent 2.3 GB and held back its dataset for minutes.

**Cause:** an event carries the first 64 extents, and the copier [judged a file by those](bug-holes-copied-as-data.md). It scheduled the rest by its apparent size, in thousands of pieces. Each delegated piece fetched the whole layout again to prove its holes.

**Fix:** an event whose layout is incomplete also carries the size of the file's holes, which the shard has counted anyway. For a file that is mostly holes, the copier reads the ranges of data once, and schedules only those.

**Limit:** a file with holes of less than half its size is still delegated in pieces, and each piece with a hole reads the whole layout. A primary of version 0.6.0 reports no holes.

**Test:** `SparseFileTest.TrafficFollowsTheStoredBytesOfAFileWithManyExtents`.
