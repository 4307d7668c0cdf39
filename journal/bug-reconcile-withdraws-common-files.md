# A reconciliation withdrew files that had been remote-safe

**Found by** a review of the code and the journal, by a model. A first pass only listed two possible fixes.

**Symptom.** `admin reconcile` returns, and the primary is lost before North has replicated the dataset again. The promoted North lacks files that had been remote-safe, in both histories or only in its own.

**Cause.** North [discarded the dataset's whole history](site-rollback.md#reconciling) as soon as the primary had its files, and fetched the primary's history afterwards.

**Fix.** In format 4 North fetches first. The primary's events go into a second history, which has its own dataset id and no readers, and one command exchanges the two. Until then a promotion finds the diverged history whole, and releases the other. The common files share their extents, so they do not cross the WAN. Entries that went to `/reconciled` must be remote-safe before the fetch begins, so `admin reconcile` does the datasets there first.

The second history ignores the order between datasets. Waiting for it would deadlock: a parent's removal of a child waits for the child, which may itself be diverged, and the child waits for the parent.

A file that is unreadable at the primary is published without its bytes, because `record-lost` is refused while the dataset is diverged. The first version ended the fetch there, which withdrew North's later files; it still does for a primary of format 3.

**Rejected on paper.** Returning to the discarded history at a promotion would lose the files that had become remote-safe in the new one meanwhile.

**Cost.** Both sites refuse the dataset until North has all of it, including the primary's backlog, and North needs the space for its own later files twice. A change of leader restarts the fetch.

**Three cases that this missed.** North still gave up its copies early where the primary's copy cannot replicate before the discard: the entry is set aside from a diverged dataset above its new path, such as `/reconciled` itself; `/reconciled` waits for the removal of a diverged beamline; or the sites have written the beamline with different depths. Exchanging several datasets of different shards at once seemed necessary, but a second copy suffices. In the first two cases it lies in the dataset itself, so the replacement fetches it. In the third every file also goes below `/reconciled`, which has one depth at both sites. The cost is the copy, which the operator deletes, and a second pass over the dataset's files.

**Regressions of that fix,** found by an independent test of it, by a model. The first version failed the command where it stored no second copy. That never ended if a deep dataset held back the removal of its beamline, or if the dataset was finished (`test_reconcile_fails_after_beamline_removal.py`, `test_reconcile_fails_without_writable_second_copy.py`). Any open dataset now takes the copy. Deferring a file whose servers are down also applied to the replacement, so North discarded the only readable copy; the fetch now fails instead (`test_reconcile_discards_file_whose_primary_servers_are_down.py`).

**A dataset that takes no second copy,** because it is finished or has another depth, was still discarded early. Adding a file to a finished dataset would end its seal, and does not help with another depth. In format 5 the reconciliation instead replicates the datasets below `/reconciled` before their entries in their parents, which a promotion re-creates. If one of them is diverged too, or has another depth, a second copy goes into a new directory in `/`, which is a dataset at any depth. The usual replicator can join after the first event, so the files may cross the WAN twice. This also covers a finished dataset while another beamline holds `/reconciled` back, which an independent test of the reconciliation found, by a model that wrote none of it (`RollbackTest.FileOfAFinishedDatasetReplicatesWhileAnotherBeamlineHoldsBackTheRoot`).

With different depths, North discards the beamline's entries before the datasets below them have second copies, and a promotion then omitted those from listings (`test_partial_reconcile_of_other_depth_hides_datasets.py`). The promotion now [re-creates their entries](bug-removal-at-rolled-back-primary-hides-dataset.md).

**Tests.** `RunningReconciliationTest` promotes North during the fetch and at the exchange, and restarts it. `RollbackTest.FileThatIsLostAtThePrimaryDoesNotBlockAReconciliation`. `tests/regressions/test_reconcile_withdraws_remote_safe_files.py`. For the second copies, `SetAsideAncestorTest`, `FinishedSetAsideAncestorTest`, `test_reconcile_withdraws_file_of_finished_dataset.py`, `test_reconcile_withdraws_file_that_is_set_aside_again.py` and `test_reconcile_withdraws_file_of_other_depth.py`.
