# A close failed although the lost rows had been overwritten

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** after rows of an open file were lost, the mount's writer overwrote them, and `close` failed. In 0.6.0 it succeeded.

**Cause:** [the check for lost rows](bug-close-acknowledges-lost-rows.md) also refused the background commit of the first overwritten row, and any failed background commit ends the file.

**Fix:** such a commit is repeated as one that acknowledges nothing. `fsync` and `close` are still refused while a lost row remains. A write that changes only a part of a lost row fails as in 0.6.0, because it must read the rest.

**Tests:** `LostRowTest.MountsCloseSucceedsOnlyAfterAllLostRowsAreOverwritten`.
