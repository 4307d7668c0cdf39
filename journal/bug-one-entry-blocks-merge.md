# One file blocked every reconciliation or rejoin

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a file within 10 bytes of the limit of its attributes failed both commands at every attempt. A file that only North had, and could not read, failed `admin reconcile`, and `admin record-lost` was refused at both sites. The dataset's other files stayed refused.

**Cause:** a finish, a recovery and a merge add a time, a mode or an owner after the limit was checked, and the copy was checked again. The unreadable file had a way out only at a fenced site.

**Fix:** in format 7 the limit counts only extended attributes. `admin reconcile --lost FILE` reports the file instead of copying it, after the server has failed to read it once more.

**Rejected on paper:** skipping such a file unasked discards the only copy while its disks may return. `admin record-lost` at the replica would need reads of a diverged dataset, and a stored mark for a history that is about to be discarded.

**Cost:** a named file is verified at each attempt. Each run names one unreadable file of a dataset; `admin lost-files` lists all.

**Tests:** `MergedAttributesTest.FileWithExtendedAttributesOfTheMaximumSizeIsMerged`, `RejoinTest.UnreadableFileStopsAReconciliationUntilItIsDeclaredLost`.
