# A file that is recorded as lost blocks rolling restarts

**Found by:** an independent test of the site runbooks, by a model that wrote none of the code.

**Symptom:** after `admin record-lost` of an unreplicated file, `admin restart` is refused indefinitely.

**Cause:** the file keeps its extents, so its segment stays degraded, and `check_protection` refuses maintenance.

**Status:** open. The segment may also hold readable files, so the check cannot simply ignore it. The manual has the remedy: `rm` and `admin purge`.

**Test:** `test_recorded_loss_blocks_rolling_restart` in `tests/regressions/test_recorded_loss_outlasts_its_runbook.py`, an expected failure. Its control runs the remedy.
