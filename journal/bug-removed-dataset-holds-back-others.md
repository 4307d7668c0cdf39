# An unreadable file of a removed dataset held back its whole proposal

Found by three independent tests, by models that wrote none of the code.

**Cause.** The parent's removal event waits for the dataset's last event, which follows the unreadable file, and every new dataset waits for the parent.

**Fix.** In format 3, North asks the primary to waive the copy of an unreadable deleted file of a removed dataset, and publishes its event without bytes. If the file is restored later, it becomes a new file with the same extents, which replicates like any other. Skipping without the waiver would let a restore make it remote-safe without bytes. Recording it as lost would destroy a file whose servers may return.

**Cost.** Such a file cannot be restored at a promoted North, where it never was.

**Remaining.** An unreadable file that lies directly in a proposal or beamline directory still holds back the datasets made there after it, because North publishes only prefixes of a history. Its alert now says so, and `test_unreadable_file_in_proposal_holds_back_new_datasets.py` shows it as an expected failure.

**Tests.** `test_unreadable_file_holds_back_other_datasets.py` and `test_removed_dataset_holds_back_new_datasets.py` in `tests/regressions`; `tests/simulation/blocked_event_test.cpp`.
