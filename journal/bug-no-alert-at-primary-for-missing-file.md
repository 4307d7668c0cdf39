# The primary had no alert for a file that North had without its bytes

Found by an independent test of the operator's tools, by a model that wrote none of them. North showed the held-back dataset, and the primary did not.

**Cause.** The primary's manager asked North for its held-back datasets only while events were unacknowledged, and North [acknowledges such a file](bug-removed-dataset-holds-back-others.md).

**Fix.** It also asks while a segment is damaged or a server is down, which is why a file cannot be read. `backlog_bytes` still omits the file: that figure drives admission, and delaying writers does not make a file readable.

**Failed attempt.** Asking always adds WAN requests at an idle site. With it, `SuddenFillTest.BacklogFillsWithinOneSecond` exceeded its backlog bound by 1.3% with 16 writers, presumably through another random trajectory; that was not traced.

**Test.** `tests/regressions/test_primary_has_no_alert_for_file_that_north_lacks.py`.
