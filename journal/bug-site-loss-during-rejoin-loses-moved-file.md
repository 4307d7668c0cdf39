# The loss of the promoted site during a rejoin can lose a moved file

**Status:** open. Fixes are possible, but there was no time to write and test them.

**Found by:** an independent test of the rejoin, by a model that wrote none of it. The staged case came from a review of [a related fix](bug-rejoin-releases-history-without-common-events.md).

**Symptom:** a remote-safe file is moved to another dataset, and the target does not replicate. A rejoin merges the target into the promoted site, which is then lost.

- If the returning site is the replica by then, its promotion lists the source as a plain deletion and copies nothing to `/reconciled`. Once purges are resumed, an ordinary purge destroys the last copy. `paldera restore` before that saves it.
- If it is still fenced and the target was staged, no command reads the file.

**Cause:** only a replicated deletion gets a `move_target`, and this deletion is the site's own. Discarding a history ends its staging, and a fenced site cannot restore a deleted file.

**Attempt:** retaining the target's history makes an immutable target readable at the fenced site. Both tests still fail with it: a promotion restores only common events, and staged files are not part of the history.

**Rejected on paper:** giving restored deletions an unknown `move_target` misses a source whose dataset is equal at both sites, since that is not discarded. Treating every deletion without a `move_target` as unknown would stop all their purges at any promoted site. A fix needs a new mutation that records the targets of a site's own deletions before the merge, and an export of deleted files at a fenced site.

**Tests:** `test_promotion_during_rejoin_purges_source_of_move` and `test_site_loss_during_rejoin_loses_file_moved_to_staging` in `tests/regressions`, both expected to fail.
