# A reconciliation withdrew the files of a large staging dataset

**Found by:** an independent test of role changes and rollbacks, by a model that wrote none of the code.

**Symptom:** the primary is restored from a copy in which a finished dataset is still a staging dataset with more than a quarter of `backlog_limit`. The first `admin reconcile` exits with 5, and the second with 0. If the primary is then lost, the promoted North lacks files that had been remote-safe.

**Cause:** the merge finishes the dataset again. A finish is paced by the dataset's backlog, which cannot fall while the dataset is diverged. The repetition took the finish in progress for a completed one, and North replaced its history with the events so far.

**Fix:** the finish of a diverged dataset is not paced, and the merge also waits for one that is in progress. With an older primary the command keeps failing, and North keeps its history.

**Cost:** the whole dataset enters the backlog at once, which can throttle writers until North has it.

**Test:** `tests/regressions/test_reconcile_of_paced_finish_withdraws_files.py`.
