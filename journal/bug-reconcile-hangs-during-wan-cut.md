# `admin reconcile` waited without a message for as long as the WAN was cut

**Found by:** an independent test of the two sites, by a model that wrote none of the code, which saw it once.

**Symptom:** in three of three cuts of 400 s, the command showed its last counts and no error, and ended 6 to 12 s after the cut. Six cuts of 5 to 35 s only delayed it.

**Cause:** an attempt failed with `kUnavailable`, and the poll returned that code. The caller's router repeats such a request, and the repetition started a new attempt and answered with its progress. So no error ever reached the command. Within one attempt, every 16 files also waited for a timeout of their own.

**Wrong guess:** that a wait inside the merge had no deadline. Each has one.

**Fix:** once attempts have failed for 60 s, North answers `kTimeout` with the last cause. A merge starts no further file after an error. `admin rejoin` still waits, up to its `--timeout`.

**First attempt:** the 60 s also counted an attempt that had advanced. An independent test cut the WAN twice for 75 s, and the command failed, which version 0.5.0 does not. An attempt that stores more entries than the one before now restarts the timeout.

**Cost:** after a longer cut, the operator must repeat the command. On real processes it failed after 184 s, and survived cuts of 8 and 20 s.

**Tests:** `RollbackTest.ReconciliationReportsALastingWanCutAndSurvivesAShortOne`, `tests/regressions/test_reconcile_fails_at_second_short_wan_cut.py`.
