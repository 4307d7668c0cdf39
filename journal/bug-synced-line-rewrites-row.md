# Each synced line of a log rewrote a whole row

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a line of 24 bytes caused 1.4 MB of traffic after each `fsync` or each command of a script.

**Cause:** every save flushed the dirty rows whole, and the next write read the last one back.

**Fix:** from its second save on, a partial last row is committed as the fragments that background saves already use, and stays in memory. A file that is saved once, which is the usual case, stays in whole rows.

**Cost:** such a save takes two commits instead of a read and one commit, and the last row of the closed file keeps up to 32 extents, as in a finished staging dataset. Other rows, such as an HDF5 header, are still rewritten whole.

**Tests:** `OpenFile.SyncedLineOfALogStoresFewBytes` and `OpenFile.EverySyncIsDurableAmongRandomChangesAndEvictions`.
