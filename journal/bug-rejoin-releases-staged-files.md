# A rejoin released the fenced site's staged files and set-aside datasets

**Found by:** a review of [a related fix](bug-rejoin-releases-history-without-common-events.md).

**Symptom:** the promoted site was lost after a merge. The fenced site no longer had its staged files, nor the datasets that had gone below `/reconciled`.

**Cause:** a discard retired the staged tree, and retained a history without common events only if an event of the peer would release it.

**Fix:** in format 7 a fenced site retains both (`DatasetRecord.discarded_staging`), and an admin key reads them. The replica's comparison releases those that the peer has no events for.

**Wrong guess:** retaining every history. If the sites have written a beamline with different depths, the replica has records whose paths are no datasets, and their release failed every comparison. Those histories are still released at the merge.

**Cost:** their space returns after the takeover instead of after the merge. A comparison sends one mutation for each dataset that has a record and no events at either site.

**Tests:** `RejoinTest.FencedSiteKeepsStagedAndSetAsideFilesUntilItIsTheReplica`, and `tests/regressions/test_site_loss_during_rejoin_omits_files.py`, which had asserted that the target of a move was gone.
