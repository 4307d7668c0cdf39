# A leader that could not accept connections kept its shard

Found by an independent test of the operator's tools, by a model that wrote none of them. The leader's descriptor limit was lowered, which stands for a full file table. New clients could not write, and `status` named no server.

**Cause.** Heartbeats and the shard log use established connections, and a failing `accept` was only logged.

**Fix.** While `accept` fails, the server reports itself as slow. The manager marks it, so that it hands over its shards, gets no new chunks and is named by `status`. Ending the process was rejected: a flood of connections could then stop every server.

**Remaining.** The manager believes such a report only from one server at a time.

**Test.** `tests/regressions/test_leader_without_descriptors_blocks_new_clients.py`.
