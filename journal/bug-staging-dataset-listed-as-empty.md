# During a WAN cut North listed a staging dataset as empty

Found by an independent test of the clients, by a model that wrote none of the code.

**Cause.** No answer from the primary counted as "not staging".

**Fix.** An empty listing of an open dataset fails unless the primary answers.

**Cost.** An ordinary open dataset that is empty cannot be listed at North during a cut.

**Tests.** `test_north_lists_staging_dataset_as_empty_during_wan_cut.py` and `test_proposal_listing_during_wan_cut_omits_staged_files.py` in `tests/regressions`.
