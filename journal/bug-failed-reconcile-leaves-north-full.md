# A failed reconciliation left North full

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** North has 96 MB of files that a rolled-back primary lacks, and a capacity of 188 MB. `admin reconcile` exits with 5, and no other dataset replicates afterwards.

**Cause:** the [replacement](bug-reconcile-withdraws-common-files.md) holds North's own files a second time, and a failed fetch kept it, although a repetition starts a new one.

**Fix:** a failed fetch exchanges it for an empty replacement, which needs no new command. The dataset stays refused until North has the space. Checking the free capacity first was rejected on paper, because other datasets fill North during the fetch.

**Test:** `RunningReconciliationTest.FailedFetchReleasesThePartialReplacement`.
