# A purge at a promoted site made an interrupted dataset complete

**Found by** an independent test of the sites, by a model that wrote none of them.

**Symptom.** The primary restores a file of a finished dataset during a cut, and is lost. At the promoted site the name has exit status 4. After `resume-purges` and the retention period it was "not found", and `verify` exited with 0, without any `finish`.

**Cause.** A finished dataset counted as interrupted only while it had a restorable file.

**Fix.** In format 4, a purge in an interrupted dataset records that state, until an admin's `finish` or the next handover.

**Cost.** After such a purge all unknown names of the dataset have exit status 4, not only the purged one.

**Tests.** `SiteHistoryTest.PurgeAtAPromotedSiteDoesNotMakeADatasetComplete` and `tests/regressions/test_purge_after_promotion_makes_dataset_complete.py`.
