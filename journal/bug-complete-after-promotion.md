# A promoted or fenced site called acknowledged files absent, and partial trees complete

Found by independent tests of recorded histories, of the clients and of the two sites, by models that wrote none of the code: in finished proposals, for restored files, during a rejoin, and at a fenced site. That a later switch forgot the interrupted directories was known.

**Cause.** Completeness was inferred from a dataset's state and from which site had made it. A finished directory of datasets still gains datasets, and the merge made its directories as local ones.

**Fix.** `may_lack_events` decides for every caller. After a promotion a replicated dataset is complete if it is sealed and has no restorable file, or if an admin has finished it since. Directories that a rejoin makes count as replicated, a fenced site is never complete and serves names only to admin keys, and a switch needs all of them complete.

**Cost.** Format 3. The operator repeats `finish` for directories and unsealed datasets, also at a site that was promoted before the upgrade. Merged datasets are read-only until the rejoin ends.

**Tests.** `test_promoted_site_denies_names_of_unsealed_datasets.py`, `test_interrupted_rejoin_calls_partial_dataset_complete.py`, `test_get_at_fenced_site_reports_stale_tree_as_complete.py` in `tests/regressions`, `SiteHistoryTest.FinishBeforeThePromotionDoesNotMakeAnUnsealedDatasetComplete` and `HandoverTest.SwitchIsRefusedWhileDatasetsOfALostPrimaryAreUnfinished`. The switch on real processes: `tests/regressions/test_role_switch_forgets_lost_datasets.py`.
