# A promotion during a reconciliation stops a dataset's replication (open)

**Found by:** an independent test of promotion, rejoin and reconciliation, by a model that wrote none of the code.

**Symptom:** if North is promoted after a proposal directory was reconciled and before one of its datasets was, that dataset does not replicate after the rejoin.

**Cause:** the dataset's first event refers to a sequence number of the proposal's discarded history.

**Left to try:** treat that dependency as met once the replica has all events of the parent and the dataset's entry. No attempt was made yet.

**Tests:** `tests/regressions/test_promotion_during_reconcile_stops_replication.py`, expected to fail.
