# After a cancelled switch, North calls a restored file recorded as lost

**Found by:** an independent test of the site runbooks, by a model that wrote none of the code.

**Symptom:** both sites return the file and the primary calls it remote-safe, but `wait --remote-safe` fails at North. A completed switch ends that.

**Cause:** `BlockerSearch::check_dataset` sends the primary's missing files in advance, which sets `lacks_remote_copy` at North. After the cancellation nothing sends the shorter list.

**Status:** open, and no fix was attempted. No file is wrongly called remote-safe.

**Test:** `test_north_calls_restored_file_lost_after_cancelled_switch` in `tests/regressions/test_recorded_loss_outlasts_its_runbook.py`. It is an intermittent expected failure, because the switch must precede the periodic restore.
