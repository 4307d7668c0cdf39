# One diverged dataset made the primary refuse every beamline

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** a replicated dataset above `backlog_limit` diverged by one file, and `put` in another beamline exited with 5.

**Cause:** none of a diverged dataset's files is remote-safe, so all of its bytes count as backlog, and admission used that sum.

**Fix:** North reports the backlog of diverged datasets beside that of unreadable files, and admission subtracts it while the primary has a diverged dataset. It needs no limit, because such a dataset accepts no writes. Counting it as unreadable was rejected, since that refuses the dataset's own beamline. `status` still shows the whole backlog.

**A new manager:** that report is only in the manager's memory. A new manager got none during a WAN cut, and refused every beamline until the cut ended. Each shard's leader now reports the diverged backlog in its summary. Admission subtracts the larger of the two values, because older leaders report none. A stored counter was rejected: it would lack the datasets that diverged before format 6.

**Cost:** while a shard has a diverged dataset, its leader reads the record of each dataset with a backlog once, 1,024 for each summary. The refusal can last until that scan ends.

**Tests:** `tests/regressions/test_diverged_dataset_fills_backlog.py` and `DivergedBacklogTest`.
