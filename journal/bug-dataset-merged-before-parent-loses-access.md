# A dataset that was merged before its parent lost its mode and owner

**Found by:** an independent test of two sites, by a model that wrote none of it.

**Symptom:** a dataset with mode 0700 was created during a WAN cut, and a file directly in its proposal was open when the primary was lost. After the rejoin the dataset had no mode or owner, and the report had no note.

**Cause:** the mode and owner are in the parent's entry. `admin rejoin` skipped the parent until its open files were recovered, and merged the child, which created an implicit entry. The parent's merge then took that entry for its own. `admin reconcile` likewise continued with the children of a dataset that had failed.

**Fix:** `admin rejoin` defers a dataset while an ancestor has open files. `admin reconcile` skips the datasets below a failed one, with an error for each. Setting the attributes of an existing entry was rejected on paper, because users of the promoted site may have created it.

**Cost:** the fix is in the command line, which must be upgraded. A diverged dataset stays refused until its diverged ancestors can be reconciled.

**Tests:** `test_open_file_in_proposal_makes_rejoin_drop_dataset_access.py` and `test_reconcile_merges_dataset_below_failed_parent.py` in `tests/regressions`. The second shows only the order: losing the mode takes a failure before the parent's directories are merged, such as a WAN cut of minutes. Its first version damaged a file under a 2+3 code, which left it readable.
