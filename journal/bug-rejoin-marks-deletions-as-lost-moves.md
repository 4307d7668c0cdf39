# A rejoin records deletions as moves with unknown targets

**Found by:** an independent test of promotion, rejoin and reconciliation, by a model that wrote none of the code.

**Symptom:** if a site that had rejoined was promoted, `admin purge` refused the earlier deleted files of the merged datasets as possible sources of lost moves.

**Cause:** the rejoining site replicates the common events while its peer still has the promoted role. The peer refused the search for move targets with "this site has no replica", and a failed search marks every deletion.

**Fix.** A promoted site answers the search. It has few or no acknowledgements, so it may report a copy that the rejoining site already has; a later promotion finds that copy in its own history. Marks that an earlier version has stored remain.

**Tests:** `tests/regressions/test_rejoin_marks_deletions_as_lost_moves.py`.
