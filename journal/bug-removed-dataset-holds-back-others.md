# An unreadable file holds back its whole proposal

Found by three independent tests, by models that wrote none of the code.

**Symptom.** A file became unreadable before it had replicated. If it lay directly in a proposal, or its dataset was removed, no later dataset of the proposal replicated until `admin record-lost`.

**Cause.** Every new dataset waits for its parent's history. That history contains the file, or a removal that waits for the last event of the removed dataset.

**A fix that was undone.** North asked the primary to waive the copy of an unreadable deleted file of a removed dataset, and published its event without bytes; a later restore made it a new file. An independent test then showed that the waiver was no event: after a rollback of the primary to a copy from after the removal, the histories agreed, the waiver was gone, and a restore made the file remote-safe without bytes at North. Making the waiver an event would not have been enough, because North acknowledges the file before it reaches that later event.

**Fix.** North, which knows what it lacks, publishes such a file without bytes and lists it in its dataset's record. Every acknowledgement carries the list, and the primary stores both in one command, so no copy of the primary has the one without the other. A listed file is not remote-safe. Its dataset stays in the backlog, keeps its alert and blocks a role switch. North keeps trying to read the file, stores it under the same id when that works, and then acknowledges the shorter list. `record-lost` and a purge also take it off the list. After a rollback of North, the comparison of the histories sends the list again. A replicator that finds an event already published without bytes starts again, because it would not list the file. Both sites need format 4.

**Rejected.** Publishing a child dataset before its parent's entry breaks I13, and a promoted site would have datasets that no listing shows. Recording the file as lost destroys one whose devices may return.

**Cost and limits.** Reading the file at North is an error instead of a redirect until North has copied it, and `wait --remote-safe` for it or an ancestor fails instead of waiting. A dataset lists at most 4,096 files, because the list is a part of every write of its record. In format 4 further ones hold it back as before. In format 5 North publishes them too, but [does not acknowledge them](bug-rollback-makes-skipped-file-remote-safe.md). A later dataset then starts about 5 s late, when North has compared the parent's history itself (`UnlistedFileTest`).

**Thousands of unreadable files (open).** North reads about 2,000 files at once, and retries each for 6 s. With 8,300 damaged files those reads overflow the queues of the primary's disks, and fail with a transient error, which does not permit a publication. North then publishes one file in about 15 s. An attempt limited the reads to 128 after a missing file, and reached only 25 files/s, because of the retries. Ending the retries at the first `kDataLoss` was rejected on paper: a reconciliation would then discard North's copy of a file that is unreadable only briefly. A second attempt kept the 6 s, but waited 3 s between the retries after `kDataLoss`, which leaves 4 reads of a file. The test passed once. With three clusters at once on a machine with a load average of 80, North published only 338 to 1,826 files in 114 s, so the change was not kept. Left to try: the limit and the end of the retries together, but only for a history that is not a replacement. `test_missing_file_limit.py` shows it.

**Servers that are down (open).** A file with more than m chunks on servers that are down still holds others back, because that error is also the one of a WAN fault. An attempt listed the file at the second failure if its layout showed a negative margin. It was undone: an independent test showed that the intact file then counted as lost at North, and stayed so after a promotion and a rejoin (`test_deferred_file_stays_lost_after_rejoin.py`). By the code, a reconciliation could also have discarded North's only readable copy. The delay ends when the servers return, and `test_down_servers_hold_back_later_datasets.py` shows it.

**Tests.** `test_unreadable_file_in_proposal_holds_back_new_datasets.py`, `test_unreadable_file_holds_back_other_datasets.py`, `test_removed_dataset_holds_back_new_datasets.py`, `test_rollback_forgets_waived_copy.py` and `tests/simulation/missing_file_test.cpp`.
