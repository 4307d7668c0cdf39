# `admin reconcile` failed at a second WAN cut while it compared merged files

**Found by:** an independent test of the latest fixes, by a model that wrote none of them.

**Symptom:** the command survived a cut of 75 s after 500 files, and failed at a second one when its next attempt had counted 350.

**Cause:** each attempt counts from 0, and compares the merged files again. [Only a higher count](bug-reconcile-hangs-during-wan-cut.md) restarted the timeout. The simulation test showed a second cause: if the last request of a merge ended with `kTimeout` instead of `kUnavailable`, no further attempt started.

**Fix:** any count other than 0 and that of the previous attempt restarts the timeout. A merge that times out is repeated like one that finds the primary unavailable. The test fails without the first change, and failed earlier without both.

**Cost:** a merge that always times out is reported at least 60 s later. One that keeps failing at varying counts is repeated until the operator interrupts it.

**Test:** `RollbackTest.ReconciliationSurvivesASecondWanCutWhileItComparesMergedFiles`. The tester's script for real processes passed once with the fix. It takes 5 minutes, and is not in the suite.
