# A rejoin records deletions as moves with unknown targets (open)

**Found by:** an independent test of promotion, rejoin and reconciliation, by a model that wrote none of the code.

**Symptom:** if a site that has rejoined is promoted, `admin purge` refuses the earlier deleted files of the merged datasets as possible sources of lost moves.

**Cause:** the rejoining site records every deletion of a merged dataset as a move whose target is unknown.

**Left to try:** let the search for move targets succeed at a site that still has the promoted role. No attempt was made yet.

**Tests:** `tests/regressions/test_rejoin_marks_deletions_as_lost_moves.py`, expected to fail.
