# A rejoin released a history without common events at once

**Found by:** an independent test of the rejoin, by a model that wrote none of it.

**Symptom:** the promoted site was lost while its peer was fenced and partly merged. No command could read a remote-safe file that had been moved to a new dataset during the WAN cut. `get -r --replicated-prefix /` also skipped the unmerged datasets below a merged new proposal.

**Cause:** the fenced site retained a discarded history only if it had common events. The target of the move, and the proposal's entries, were in histories without any.

**Fix:** in format 6 the site also retains such a history, until the dataset's first event replicates back. The merge requests that with `starts_replacement`, and only if the peer has the dataset, because no event would release it otherwise.

**Cost:** a nearly full site [may not catch up](bug-full-site-never-catches-up-after-rejoin.md). Also, if the site is promoted before that event arrives, the history is unreadable and keeps its space. A dataset that the peer does not get under its own path is still released at once, and so are [staged files](bug-site-loss-during-rejoin-loses-moved-file.md).

**Tests:** `tests/regressions/test_site_loss_during_rejoin_omits_files.py`, and `InterruptedRejoinTest.AdminReadsDiscardedHistoriesAtTheFencedSite`.
