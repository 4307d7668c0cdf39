# A directory's wait failed at the replica during a switch

**Found by** an independent test of role switches, by a model that wrote none of the code.

**Symptom:** `wait --remote-safe` for a remote-safe directory exited with 4 if the client took its site for the replica.

**Cause:** a replica asks the primary what it lacks below a directory. During a switch both sites are replicas for a moment, and afterwards the client's site is the primary. Both cases were reported as an unreachable primary. Two replicas also forwarded the request to each other.

**Fix:** a replica asks only the peer's shards, and repeats the request while they have another role. A server that has become the primary says so, and the client starts again with a new map, as [it does at a former primary](bug-wait-denies-replica-during-switch.md).

**Rejected:** answering from the new primary's own shards with the servers' key, to which the lease does not apply.

**Tests:** `OutdatedRoleTest.DirectoryWaitsSucceedThroughoutASwitch`, and `test_directory_wait_fails_during_switch` with real processes.
