# A lost file without cell checksums accepts other bytes

**Found by:** a review of the fix for lost files with an equal CRC-64, by a model.

**Symptom:** a file is recorded as lost before it has replicated, and North is promoted. `put` there replaced it with any bytes of the same size and CRC-64.

**Cause:** a lost file is compared by the checksums of its cells, and a site that never had the bytes has none.

**Fix:** in format 4 such a `put` is refused.

**Cost:** the right bytes are refused too. They need another name, or `rm` first.

**Tests:** `MissingFileTest.PromotedSiteAcceptsNoBytesThatItCannotCompare`.
