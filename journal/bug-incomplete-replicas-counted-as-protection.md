# Empty shard replicas counted as protection

Found by an independent test, by a model that wrote none of the code. It replaced the state directories of three of a shard's four servers, each in a maintenance, and continued whenever the status was `ok` with "any host and 2 disks". Every maintenance was granted while the earlier replicas were still empty. The failure of the fourth state directory then destroyed the shard. `admin restart` after a change of `state_directory` did the same.

**Cause.** Only the shard's leader knew that a replica was being seeded. The status and the checks counted every replica in the shard's record.

**Fix.** One predicate, `is_replica_complete`: a working store, flushed up to the trim position.

- The leader names the complete replicas in its answer to each status request. Fewer than m+1, or an answer without them, is the finding `replicas_incomplete`. `domains` counts only them, and is unknown unless every shard has reported. A new leader waits for the first reports, for at most one failure timeout, so that a change of leader raises no finding.
- Maintenance probes every replica of every shard, and is refused unless each shard has m+1 complete ones or an incomplete one on that server.
- `admin restart` waits until the restarted server finds, by the same probes, that no shard lacks its replica. `cluster up` waits for the leaders' reports.

**Rejected.** Maintenance could use the leaders' reports, but a report can precede a restart by a heartbeat, and leaders of 0.6.0 send none: a rolling upgrade would be refused or unchecked. Version 0.6.0 answers `ProbeReplica`. The status cannot use probes, because they need the records from etcd. `is_ready` is no measure, because `can_take_over` is false for a moment at every new log segment.

**Test.** `tests/simulation/incomplete_replica_test.cpp`, `ChangePolicy.OnlyTheServerOfAnIncompleteReplicaEntersMaintenance`, and `test_a_rolling_restart_waits_for_complete_replicas`.

**Cost.** Replacing state directories takes as long as seeding. A request for maintenance, and each poll of a restart, lists the shards' records and makes m+1 calls for each shard. A server of 0.6.0 that receives the request grants it without this check.
