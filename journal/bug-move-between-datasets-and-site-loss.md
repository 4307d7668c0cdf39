# A moved file is at neither path after a site loss

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a remote-safe file is moved to a dataset that has a backlog, and the primary is lost. The promoted North answered exit status 4 for both paths. The source could be restored, but `admin resume-purges` before that ended the only copy when its retention period was over.

**Cause:** `mv` between datasets is a copy and a deletion in two histories, which replicate independently. Nothing tells the store that they belong together.

**Fix.** Before North publishes a deletion, it asks the primary for an unreplicated file of equal size and checksum, with the search that already [holds back purges](recovering-after-site-loss.md#moves), and stores the answer with the deletion. After a site loss, a source whose target's close is not in North's history, or is there without bytes, is [copied below `/reconciled`](bug-restored-move-source-serves-stale-bytes.md) by `declare-primary-lost`. No retention period ends it, and `admin purge` needs `--force`. North needs format 4; the primary's search exists since format 2.

**Rejected.** A deletion that waits for its copy lets one stuck dataset hold back others, and two opposite moves could wait for each other, because the leaders' clocks do not order them. A search after the publication would make a promotion undo every deletion of the last second.

**Cost.** A page of events with deletions takes one more round trip, and a scan of the backlog at every shard of the primary. The datasets of a shard share one search at a time. This was not measured. A promotion also restores a file that was deleted on purpose while an identical one was unreplicated or staged.

**Limits.** A source whose search failed or took over 30 s is named by `declare-primary-lost` and protected from purges, but not restored. After a timeout the shard omits searches for 2 minutes, so that an unavailable shard does not stop the replication of deletions.

Empty files and symbolic links [match by name](bug-moved-empty-file-is-at-neither-path.md). Of several identical unreplicated files, only one is recorded, so the bytes may survive under that one's path instead.

**Tests:** `tests/regressions/test_moved_file_is_at_neither_path_after_site_loss.py`, `SiteLossTest.OnlyTheSourceOfAMoveWhoseTargetWasLostOutlastsTheResumptionOfPurges` and `tests/interop/test_site_loss.py`.
