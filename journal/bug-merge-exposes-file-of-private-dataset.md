# A merge exposed a file of a private dataset

**Found by:** the work on [a related fix](bug-rejoin-exposes-file-of-private-directory.md), which left it open. A review of the merge's callers showed it for `admin reconcile` too.

**Symptom:** only one site had the `chmod 700` of a dataset or proposal, and a later file below it. After a rejoin or a reconciliation, other users could read that file.

**Cause:** those attributes belong to an ancestor dataset. The merge did not compare them, and had discarded the ancestor's history before it reached the file.

**Fix:** the merge of a dataset compares the private root directories of its child datasets with the peer's. In format 6 it stores `exposed_sequence` in the local datasets below those that differ, before it discards anything, so an interrupted command loses nothing. Their merged files keep only the owner's permissions. A merge also compares the ancestors that the site still has, because an ancestor may be merged later, or never.

**Rejected on paper:** reading the ancestor's discarded history, which a reconciliation does not retain. Repeating the `chmod` or `chown` could lock out the peer's writers, and overrule a later change there.

**Cost:** one local lookup for each ancestor, and one over the WAN for each private ancestor and private child dataset. If a child differs, also a listing of the site's datasets, and one mutation for each below it.

**Tests:** `test_rejoin_exposes_file_of_dataset_made_private_during_cut`, and `tests/regressions/test_merge_exposes_file_below_private_proposal.py`.

A lost `chmod` [is now repeated](bug-merge-drops-lost-chmod.md), and these tests require that. The mark remains for a lost `chown`, and for a directory that the peer has widened or removed.
