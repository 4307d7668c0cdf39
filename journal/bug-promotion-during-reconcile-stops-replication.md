# A promotion during a reconciliation stops a dataset's replication (open)

**Found by:** an independent test of promotion, rejoin and reconciliation, by a model that wrote none of the code.

**Symptom:** if North is promoted after a proposal directory was reconciled and before one of its datasets was, that dataset does not replicate after the rejoin.

**Cause:** the dataset's first event refers to a sequence number of the proposal's discarded history.

**Left to try:** the replicator treats the dependency as met if the primary's event of that number is not the creation of the dataset, and the replica has the dataset's entry or all events of the parent. The entry alone does not suffice, because a dataset that was removed has none. The shard repeats the check by number in `wait_for_dependencies`, so `ApplyEvent` needs a field that waives it. A parent's `child_sequence` can be of another history too.

By the code, the promoted site also compares the stale `parent_sequence` with the entry's sequence number when it removes or re-creates the dataset, and in the mount's expected entries. That was not tested.

**Tests:** `tests/regressions/test_promotion_during_reconcile_stops_replication.py`, expected to fail.
