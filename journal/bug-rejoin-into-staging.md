# `rejoin` lost a closed file in a staging dataset

Found by an independent test of the two sites, by a model that wrote none of the code. The merge stored a closed file as a staged one, a job at the promoted site replaced it, and the fenced site discarded its copy. In a second case the merge displaced the job's file and finished its dataset.

**Cause.** The merge treated a staging dataset as it does after a rollback, where the primary's users are refused.

**Fix.** In a rejoin, and anywhere below `/reconciled`, a path in a staging dataset counts as taken. The merge closes exclusively, compares an existing file afterwards, and rejects a staged result, so a `stage` that races with the check loses nothing. `reconcile` also compares the bytes of a staged file of equal size and CRC, which it used to replace.

**Cost.** The files of a dataset that is staged at the promoted site, also by a prefix, go below `/reconciled`. After the race, one extra copy stays in the staging dataset. A file that is recorded as lost at the primary keeps its path.

**Tests.** `test_rejoin_into_staging_dataset_loses_closed_file.py` and `test_rejoin_replaces_and_finishes_staging_dataset.py` in `tests/regressions`; `StagingDatasetsOfThePromotedSiteGainNoEntry` in `tests/simulation/rejoin_test.cpp`. No test forces the race.
