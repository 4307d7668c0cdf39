# A promoted site purged the source of a move during a rejoin

**Found by:** a review of the purge checks, by the model that fixed [a related loss](bug-site-loss-during-rejoin-loses-moved-file.md).

**Symptom:** once a rejoin had merged the target of a move, the promoted site accepted a purge of the source. That purge can replicate before the target, which leaves the rejoined site without a copy. The test shows the accepted purge, not the subsequent site loss.

**Cause:** the promoted site held a source back only while its target was missing. The search for unreplicated copies ran only in the primary role, which the site takes at the end of the rejoin.

**Fix:** in format 6 the search also runs at a promoted site that has accepted a rejoin, for `admin purge` and for the end of a retention period.

**Cost:** if the rejoin is never completed, a file of equal size and checksum in another dataset delays a purge there until a new replica has it. `admin purge --force` overrides that.

**Test:** `tests/regressions/test_promoted_site_purges_source_of_merged_move.py`.
