# Occasional small files filled a site

**Found by** an independent test, by a model that wrote none of the code.

**Symptom.** Each of 2,000 datasets got a file of 2 kB every 8 s. After 30 MB, a site of 255 GB refused writes, with `dead_bytes` at 0.

**Cause.** Each file had a segment of its own, which took a whole allocation unit on k+m disks, and nothing merged such segments.

**Fix.** The compactor [merges a dataset's short segments](merging-short-segments.md), at both sites, also those that existed before the upgrade.

**Cost.** Such a file is written at least twice. A new leader reads its shard's segment table once.

**Test.** `ShortSegmentTest` in `tests/simulation/compaction_test.cpp`.
