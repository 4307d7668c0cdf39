# A file that is recorded as lost blocks rolling restarts

**Found by:** an independent test of the site runbooks, by a model that wrote none of the code.

**Symptom:** after `admin record-lost` of an unreplicated file, `admin restart` is refused indefinitely.

**Cause:** the file keeps its extents, so its segment stays degraded, and `check_protection` refuses maintenance.

**Fix:** the check ignores a segment with more than m damaged chunks whose files are all recorded as lost. It cannot ignore every lost segment, which may also hold readable files. It asks the shards only if the status has lost segments. The segment still counts as degraded until its files are purged.

**Tests:** `test_recorded_loss_blocks_rolling_restart` in `tests/regressions/test_recorded_loss_outlasts_its_runbook.py`; `HardwareChange.LostSegmentBlocksMaintenanceUntilAllItsFilesAreRecordedAsLost`.
