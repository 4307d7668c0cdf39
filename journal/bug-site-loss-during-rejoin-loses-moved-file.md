# The loss of the promoted site during a rejoin lost a moved file

**Found by:** an independent test of the rejoin, by a model that wrote none of it. The staged case came from a review of [a related fix](bug-rejoin-releases-history-without-common-events.md).

**Symptom:** a remote-safe file was moved to another dataset, and the target did not replicate. A rejoin merged the target into the promoted site, which was then lost.

- If the returning site was the replica by then, its promotion listed the source as a plain deletion, and an ordinary purge destroyed the last copy.
- If it was still fenced, and the target was staged or in a dataset that the rejoin had set aside whole, no command read the file.

**Cause:** only a replicated deletion got a `move_target`, and this deletion was the site's own. Discarding the target's history released its bytes, and a fenced site did not list the deleted files of a discarded history.

**Fix:** the source's bytes were always kept, so the fix marks the source. Before its first merge, `admin rejoin` searches the fenced site for unreplicated copies of its deleted files, and stores each with the new mutation `RecordMoveTarget` (format 6). A promotion carries the marks over when it restores common events, and copies the sources to `/reconciled`. At a fenced site an admin key lists the deleted files of discarded histories, and `admin export-unreplicated` saves the marked ones.

**Cost:** each run of `admin rejoin` that merges anything lists all deleted files, and reads the backlog once for every 4,096 of them; this was not measured. If the merge gives a target another path or a lower sequence number, a later promotion does not recognize it, so it copies the source although the target has arrived, and only `--force` purges that source. A command line before 0.6.0 records nothing.

**Failed attempt:** retaining the target's history made only an immutable target readable at the fenced site: a promotion restores only common events, and staged files are not part of the history.

**Rejected on paper:** giving restored deletions an unknown `move_target` misses a source whose dataset is equal at both sites, since that is not discarded. Treating every deletion without a `move_target` as unknown would stop all their purges at any promoted site. Recording in the shard leaders would cover old command lines, but each would list the deleted files of the whole site.

**Tests:** `test_promotion_during_rejoin_purges_source_of_move`, `test_site_loss_during_rejoin_loses_file_moved_to_staging` and `test_site_loss_during_rejoin_loses_file_moved_to_set_aside_dataset` in `tests/regressions`, and `RejoinTest.PromotionDuringRejoinFindsTheMissingTargetsOfOwnDeletions`.
