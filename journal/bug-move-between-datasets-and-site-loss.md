# A moved file is at neither path after a site loss

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a remote-safe file is moved to a dataset that has a backlog, and the primary is lost. The promoted North answers exit status 4 for both paths. The source is in the report of `declare-primary-lost` and can be restored; `admin resume-purges` before that ends the only copy when its retention period is over.

**Cause:** `mv` between datasets is a copy and a deletion in two histories, which replicate independently. Nothing tells the store that they belong together.

**Not fixed.** Left to try: make a deletion wait at North for an unreplicated file of equal size and checksum, with the search that already [holds back purges](recovering-after-site-loss.md#moves). That costs a call to every shard for each deletion, and one stuck dataset would hold back others. A smaller step is for `resume-purges` to require a second confirmation while deletions from before the promotion are restorable. Neither was built.

**Tests:** `tests/regressions/test_moved_file_is_at_neither_path_after_site_loss.py`, expected to fail.
