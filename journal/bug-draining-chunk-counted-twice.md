# A draining chunk counted twice

A test of a full capacity tier failed in about 1 of 60 runs, and an independent test, by a model that wrote none of the code, traced it. The site refused writes below 95%, asked for deletions, and reopened by itself.

**Cause.** A drain allocates the whole disk copy first, and the chunk counts as undrained until the copy is committed. Admission, the server's own space check, `statfs` and the check before an evacuation add both numbers.

**Fix.** A disk's used bytes, as reported and as compared with the ingest limit, exclude what running drains have allocated. That corrects every sum at its source, without a new field. The allocator and the check of one disk's free space still count it.

**Cost.** None. A disk's reported usage rises when a drain ends instead of when it starts.

**Test.** `DrainTest.DrainingChunkCountsOnceInTheCapacityLevel`, which fails without the fix.
