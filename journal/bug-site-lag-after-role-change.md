# The feed's `site_lag` was wrong after a role change

Found by an independent test of the S3 gateway, by a model that wrote none of the code. It stayed null after a switch, and was 0 for an interrupted dataset after a promotion.

**Cause.** The task that asks the primary ended at once in any other role, and every other role counted as complete.

**Fix.** The task outlives role changes, and the lag is null while the dataset may lack events.

**Cost.** None.

**Tests.** `test_feed_site_lag_stays_null_after_role_switch.py`, `test_feed_site_lag_is_zero_after_site_loss.py` in `tests/regressions`.
