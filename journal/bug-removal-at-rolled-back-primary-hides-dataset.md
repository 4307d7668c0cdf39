# A rolled-back primary's removal hid a diverged dataset at a promoted North

**Found by:** an independent test of recent fixes, by a model that wrote none of them.

**Symptom:** a primary is restored from a copy and removes a dataset of which North has later, remote-safe files. After a promotion and the runbook's `finish` commands, `get -r` called its download complete without them.

**Cause:** the parent's removal event waits for the dataset's `child_sequence` by number alone, which North's other history satisfies. North removed the entry and kept the dataset.

**Fix:** `declare-primary-lost` looks up the entry of each live dataset, and re-creates a missing one and its ancestors with their former mode and owner. A promoted site accepts `restores_access` from an admin key for that. An interrupted command is repeated.

**Rejected on paper:** holding the parent's event back until the dataset is reconciled. That stops every later dataset of the proposal, and can block the reconciliation itself.

**Cost:** one lookup for each dataset in `declare-primary-lost`.

**Two gaps of that fix,** closed in format 5:

- A file or link that the primary had put at the dataset's name prevented the entry. The command renames it to `NAME.reconciled-SEQUENCE`. A copy below `/reconciled` would take several steps, and fail for an unreadable file.
- The dataset's `parent_sequence` named the removed entry, so its removal left the new one. The leader now looks the entry up before a removal, and the tombstone takes its sequence number. That costs one lookup for each removed dataset. A live dataset keeps its `parent_sequence`, because an event with a new one reopens it at the replica.

**Tests:** `tests/regressions/test_removal_at_rolled_back_primary_hides_dataset_at_north.py`.
