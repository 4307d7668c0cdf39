# An unreadable file of a removed dataset holds back its whole proposal (open)

Found by three independent tests, by models that wrote none of the code.

**Cause.** The parent's removal event waits for the dataset's last event, which follows the unreadable file, and every new dataset waits for the parent.

**A fix that was undone.** North asked the primary to waive the copy of an unreadable deleted file of a removed dataset, and published its event without bytes; a later restore made it a new file. Both tests passed. An independent test then showed that the waiver was no event: after a rollback of the primary to a copy from after the removal, the histories agreed, the waiver was gone, and a restore made the file remote-safe without bytes at North. A false remote-safe is worse than a reported delay, so the waiver was removed.

**Fix left to try.** Make the waiver an event, so that a rollback past it is detected. Or record at the deletion that the file was unacknowledged, and restore such a file of a removed dataset as a new one. Skipping the file without either lets a restore make it remote-safe without bytes, and recording it as lost automatically destroys a file whose servers may return.

**What holds today.** The status names the dataset that is held back, and `admin record-lost` or `admin purge` releases it.

**Remaining.** An unreadable file that lies directly in a proposal or beamline directory still holds back the datasets made there after it, because North publishes only prefixes of a history. Its alert now says so, and `test_unreadable_file_in_proposal_holds_back_new_datasets.py` shows it as an expected failure.

**Tests.** `test_unreadable_file_holds_back_other_datasets.py` and `test_removed_dataset_holds_back_new_datasets.py`, both expected to fail.
