# A short chunk that missed its seal stayed on flash

Found by the [property test of keys' requests](request-audit.md#the-property-test): in 3 of 60 seeds the primary never finished draining.

**Cause.** Only sealed chunks drain. The reconciler seals a chunk that has missed the leader's seal, for example during a restart, but it did so only for an intact chunk of the segment's length. It left the others to repair, which cannot replace the chunks of a segment whose writer committed rows that it had not appended.

**Fix.** The reconciler also seals a short or damaged chunk of a sealed segment, as the leader's call would have done. It then [drains as a damaged chunk](bug-wrong-segment-length.md).

**Cost.** Such a chunk is written to a disk even if repair replaces it soon afterwards.

**Tests.** `ChunkComparison.SealsAShortChunkOnlyIfItsSegmentIsSealed`. `RequestProperty` failed without the fix in seeds 29, 38 and 48.
