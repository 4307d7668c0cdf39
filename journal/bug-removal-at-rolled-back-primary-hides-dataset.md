# A rolled-back primary's removal hid a diverged dataset at a promoted North (partly open)

**Found by:** an independent test of recent fixes, by a model that wrote none of them.

**Symptom:** a primary is restored from a copy and removes a dataset of which North has later, remote-safe files. After a promotion and the runbook's `finish` commands, `get -r` called its download complete without them.

**Cause:** the parent's removal event waits for the dataset's `child_sequence` by number alone, which North's other history satisfies. North removed the entry and kept the dataset.

**Fix:** `declare-primary-lost` looks up the entry of each live dataset, and re-creates a missing one and its ancestors with their former mode and owner. A promoted site accepts `restores_access` from an admin key for that. An interrupted command is repeated.

**Rejected on paper:** holding the parent's event back until the dataset is reconciled. That stops every later dataset of the proposal, and can block the reconciliation itself.

**Cost:** one lookup for each dataset in `declare-primary-lost`.

**What remains:**

- A file or link that the primary has put at the dataset's name prevents the entry. The command reports that as an error, but listings omit the dataset until the name is free and the command is repeated. Left to try: set that file aside.
- The dataset's `parent_sequence` still names the removed entry, so its removal leaves the new one, and the promoted site refuses a second removal as read-only. Left to try: let a live dataset adopt a newer entry, in format 5.

**Tests:** `tests/regressions/test_removal_at_rolled_back_primary_hides_dataset_at_north.py`. The tests of the two remaining cases, `test_file_with_name_of_diverged_dataset_hides_it` and `test_removal_of_restored_dataset_leaves_its_directory`, are expected to fail.
