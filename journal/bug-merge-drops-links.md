# The merge dropped links without a note

Found by an independent test of the two sites, by a model that wrote none of the code. A symbolic link that was restored after the primary's copy was at neither site after `reconcile`.

**Cause.** The merge took links only from the listing, and only if their creation followed the common history.

**Fix.** It first reads which ids were restored, and merges those links too. A deleted link that only this site has is set aside like a deleted file.

**Cost.** The events are read twice.

**Tests.** `tests/regressions/test_reconcile_drops_restored_link.py`; `DeletedLinkIsSetAsideAndPurgedEmptyFileIsNot` in `tests/simulation/rejoin_test.cpp`.
