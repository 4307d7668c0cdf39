# A promotion during a reconciliation stops a dataset's replication

**Found by:** an independent test of promotion, rejoin and reconciliation, by a model that wrote none of the code.

**Symptom:** if North is promoted after a proposal directory was reconciled and before one of its datasets was, that dataset does not replicate after the rejoin.

**Cause:** the dataset's first event refers to a sequence number of the proposal's discarded history.

**Fix:** in format 5 a replica that has waited 5 s for a dependency compares the other dataset with the primary's. It waives the dependency if that dataset is not diverged, and the replica has all of its events, or its next event is the removal that waits for the dependent one. This also covers a parent's `child_sequence` of a discarded history. `ApplyEvent.ignores_dependency` makes the shard skip its own check.

**Rejected on paper:** testing whether the parent's event of that number creates the dataset. It can create a later dataset of the same name, after a removal that waits for this one.

**Cost:** such a dataset starts about 5 s late. Other datasets make no further request unless they wait that long.

By the code, the promoted site also compares the stale `parent_sequence` with the entry's sequence number when it removes or re-creates the dataset, and in the mount's expected entries. That was not tested.

**Tests:** `tests/regressions/test_promotion_during_reconcile_stops_replication.py` and `InterruptedReconciliationTest`.
