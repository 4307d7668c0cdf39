# A rejoin published files out of close order

**Found by:** an independent test of the operator's tools, by a model that wrote none of the code.

**Symptom:** `admin rejoin` made `master` visible at the promoted site before a large frame that had been closed earlier. The sequence numbers kept that order, so every follower got it. `admin reconcile` has the same code.

**Cause:** the merge copied 16 files at once, and each was published when its copy ended.

**Fix:** the copies still overlap, but `MergeOrder` lets each close only after all earlier ones. After a failure no later file is published. A waiting writer cannot starve the first of memory, because the client evicts dirty rows.

**Rejected:** copying one file at a time, which would also serialize the lookups and the transfers.

**Cost:** a dataset's closes cross the WAN one after the other, so a rejoin of 2,000 files of 4 kB took 68 and 74 s instead of 9.4 s (one run), on a loaded machine. The files after an unreadable one wait until it is recorded as lost.

**Test:** `tests/regressions/test_rejoin_publishes_files_out_of_close_order.py`.
