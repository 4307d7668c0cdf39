# One diverged dataset made the primary refuse every beamline

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** a replicated dataset above `backlog_limit` diverged by one file, and `put` in another beamline exited with 5.

**Cause:** none of a diverged dataset's files is remote-safe, so all of its bytes count as backlog, and admission used that sum.

**Fix:** North reports the backlog of diverged datasets beside that of unreadable files, and admission subtracts it while the primary has a diverged dataset. It needs no limit, because such a dataset accepts no writes. Counting it as unreadable was rejected, since that refuses the dataset's own beamline. `status` still shows the whole backlog.

**Cost:** the refusal lasts until North's report arrives, which takes a few seconds.

**Open:** the report is only in the manager's memory. A new manager gets none during a WAN cut, counts the diverged bytes again, and can refuse every beamline until the cut ends. The primary's shards should report those bytes themselves, which needs a new field in their summaries and was not tried.

**Test:** `tests/regressions/test_diverged_dataset_fills_backlog.py`; its `test_diverged_dataset_fills_backlog_of_new_manager` is expected to fail.
