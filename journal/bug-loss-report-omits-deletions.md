# A repeated loss report omitted restorable files

Found by an independent test of the two sites, by a model that wrote none of the code. One file of a removed dataset had been restored.

**Cause.** The restore made the dataset again as a local one, and the report listed only the deletions of replicated datasets.

**Fix.** It lists every restorable file.

**Cost.** Files that were deleted after the promotion are listed too.

**Tests.** `test_loss_report_omits_deletions_after_restore.py` in `tests/regressions`.
