# A reconciliation withdrew files that had been remote-safe

**Found by** a review of the code and the journal, by a model. A first pass only listed two possible fixes.

**Symptom.** `admin reconcile` returns, and the primary is lost before North has replicated the dataset again. The promoted North lacks files that had been remote-safe, in both histories or only in its own.

**Cause.** North [discarded the dataset's whole history](site-rollback.md#reconciling) as soon as the primary had its files, and fetched the primary's history afterwards.

**Fix.** In format 4 North fetches first. The primary's events go into a second history, which has its own dataset id and no readers, and one command exchanges the two. Until then a promotion finds the diverged history whole, and releases the other. The common files share their extents, so they do not cross the WAN. Entries that went to `/reconciled` must be remote-safe before the fetch begins, so `admin reconcile` does the datasets there first.

The second history ignores the order between datasets. Waiting for it would deadlock: a parent's removal of a child waits for the child, which may itself be diverged, and the child waits for the parent.

**Rejected on paper.** Returning to the discarded history at a promotion would lose the files that had become remote-safe in the new one meanwhile.

**Cost.** Both sites refuse the dataset until North has all of it, including the primary's backlog, and North needs the space for its own later files twice. A change of leader restarts the fetch.

**What remains.** North gives up its copies early in three cases, each of which would otherwise never end: a file of the dataset is lost at the primary (`record-lost` is refused while it is diverged); the entry is set aside from a dataset that `/reconciled` itself depends on, such as `/`; or both sites have written the beamline with different depths. The primary then has the files, and does not call them remote-safe.

**Tests.** `RunningReconciliationTest` promotes North during the fetch and at the exchange, and restarts it. `RollbackTest.FileThatIsLostAtThePrimaryDoesNotBlockAReconciliation`. `tests/regressions/test_reconcile_withdraws_remote_safe_files.py`.
