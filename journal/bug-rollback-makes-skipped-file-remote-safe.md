# A rollback made a file remote-safe that North had without bytes

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** two unreplicated files are damaged, and the first is recorded as lost. The primary is then restored from a copy in which both are intact. `wait --remote-safe` succeeds for the first, but a promoted North says that it is recorded as lost.

**Cause:** North published a lost file without its bytes and did not list it in `missing_file_ids`. The second file held back the `lost` event, so the histories still agreed, and only the primary's flag, which the rollback undid, said that North lacks the bytes. A purged file, which North skips if it is unreadable or North is full, had the same fault.

**Fix:** in format 5 North [lists](bug-removed-dataset-holds-back-others.md) such a file until it publishes the `lost` or `purge` event. After a rollback that event never comes, so North copies the file. It tries listed files only when it has all events, and so copies no purged file into a full site. A file whose bytes the primary never had, after a promotion, is not listed: no event would take it off the list, and no rollback supplies the bytes. The primary ignores a purged file in the list, which would otherwise mark its dataset as having a loss for good.

**Rejected on paper:** storing the primary's last event with the skipped file, and calling the dataset diverged if the primary loses that event. That has no limit, but needs an operator, and every change of role would have to clear it.

**Cost:** up to 4,096 more ids in a dataset's record and acknowledgements.

**More than 4,096 files.** The first version did not list a lost or purged file while the list was full, so a rollback still made it remote-safe. Waiting would never end, because the events that shorten the list come later. North now stores further ids in a table, moves them into the list in order, and acknowledges only the events before the first of them. It keeps publishing, so it reaches the events that shorten the list. Acknowledgements in pages were rejected on paper: the primary would need a table too, and a rule for a rollback between two pages. The cost is that the dataset's later files are not remote-safe, and count as backlog, while a file is unlisted. Copying 4,096 listed files one at a time took minutes, so North copies up to 16 at once.

**Tests:** `test_rollback_makes_skipped_file_remote_safe.py` and `test_missing_file_limit.py` in `tests/regressions`, `SkippedFileTest` and `UnlistedFileTest`.
