# The loss of the promoted site during a rejoin lost common files

**Found by:** a review of the code; a model then reproduced it.

**Symptom:** a rejoin had merged a dataset, and the promoted site was lost before the returning site had replicated it again. That site then could not read the dataset's files, also those that had been remote-safe.

**Cause:** a fenced site discards a merged dataset's whole history. Its entries, events and extents stay in the store until the common events are replicated again, but nothing read them.

**Fix.** The rejoin still discards, and its two phases have a way to the discarded history.

- While the site is fenced, an admin key's lookups, listings and reads use it.
- Once the site is the replica, and until the peer's takeover, a promotion first publishes the missing common events from it, as the replicator would (format 6). No bytes are copied. The peer may have bound their names to other bytes, and the sites have not been compared, so these datasets get the catch-up mark.

A trimmed event released the discarded history early, although a dataset that was created again has common files after it. In format 6 it does not.

**Rejected on paper.** Publishing the common events in every rejoin changes the search for blockers, and keeps damaged or lost content that the catch-up copies again. Promoting a fenced site would serve outdated names to every key. An export command needs local space for whole datasets, also at a site that can be promoted.

**Wrong guesses.** Serving lookups seemed enough, since `get` passed. But `stat` and `wait` then called the file absent, reads by id failed, and `get -r /` stopped at the first dataset that had no common event.

**Cost.** A restored dataset is refused until an admin key finishes it. A promotion between a handover's commit and the takeover needs every shard. A fenced site whose peer is lost stays read-only, as without a rejoin. Files that were never remote-safe can still be lost with the peer once they are merged, so the runbook exports them first.

**Tests:** `test_loss_of_promoted_site_during_rejoin_loses_common_files.py` and `test_promotion_during_rejoin_loses_common_files.py` in `tests/regressions`, and `InterruptedRejoinTest`. `RejoinTest.SiteThatIsPromotedDuringItsCatchUpReplicatesAnotherHistoryLater` removed a dataset that was empty only through this bug, and now deletes its files first.
