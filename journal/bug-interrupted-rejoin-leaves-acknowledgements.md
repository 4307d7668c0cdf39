# Open: an interrupted rejoin leaves the acknowledgements of a destroyed site

**Found by:** an independent test of [a related fix](bug-promoted-site-revives-acknowledgements.md), by a model that wrote none of it. The program before that fix fails too.

**Symptom:** the fenced site is destroyed during `admin rejoin`, and the promoted site restarts as the primary of a new site. Until that site connects, files with one copy are remote-safe.

**Cause:** the rejoin's `BlockerSearch::check_dataset` acknowledges the common datasets after the promotion has withdrawn all acknowledgements. `apply_configured_role` withdraws nothing.

**Not attempted, for lack of time:** withdrawing them before the configuration changes the role from promoted to primary. By the code, that would also cover an interrupted promotion, and one before format 6. Repeating `admin declare-primary-lost` before the restart avoided the bug in one run.

**Test:** `tests/regressions/test_interrupted_rejoin_leaves_acknowledgements.py`, expected to fail.
