# A reconciliation called a part of an aborted dataset finished

**Found by:** an independent test of the operator's tools, by a model that wrote none of the code.

**Symptom:** North had one of the three files of an aborted staging dataset when the primary was rolled back. After `admin reconcile` its manifest said `finished complete`.

**Cause:** the merge must finish a staging dataset, so that its files replicate again. It chose "aborted" only if North had that event, and so took an open history for a finished one.

**Fix:** the outcome is "finished" only if North has that event, or the primary's own finish is in progress.

**Cost:** a dataset is also marked aborted if the primary still had all of its files. Neither site can know that.

**Test:** `tests/regressions/test_reconcile_finishes_partial_dataset.py`.
