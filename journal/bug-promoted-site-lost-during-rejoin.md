# The loss of the promoted site during a rejoin loses common files (open)

**Found by:** a review of the code; a model then reproduced it.

**Symptom:** a rejoin has merged a dataset, and the promoted site is lost before the returning site has replicated it again. That site then cannot read the dataset's files, also those that had been remote-safe. A rejoin that stops at an unreadable file keeps this state until it is repeated.

**Cause:** a fenced site discards a merged dataset's whole history, and keeps only the extents for reuse. It gets the common events back once it is the replica.

**Not fixed, and no change was built.** A reconciliation [fetches the new history first](bug-reconcile-withdraws-common-files.md), but that needs the replica's role for its events, drafts and copy workers. Left to try: publish the site's own common events into a replacement, which copies no bytes, and exchange the histories. The search for blockers must then accept a history that is a prefix with another `parent_sequence` or with missing files, and a fenced site needs a way to be promoted.

**Tests:** `tests/regressions/test_loss_of_promoted_site_during_rejoin_loses_common_files.py`, expected to fail.
