# A restore at a promoted site re-created a removed dataset as complete

**Found by:** an independent test of promotions, by a model that wrote none of the code.

**Symptom:** a dataset is removed, and written again during a WAN cut. After the promotion, a `restore` of one of its deleted files made the lost files "not found", and `put` accepted other bytes for them. `declare-primary-lost` did the same to a proposal that it re-created.

**Cause:** the dataset took its origin from the new entry, which is local.

**Fix.** In format 5, a replicated dataset that a restore re-creates below an unfinished parent stays replicated.

**Cost.** It is read-only, like every interrupted dataset, and needs a `finish` with an admin key.

**Tests:** `tests/regressions/test_recreated_proposal_denies_lost_files.py`.
