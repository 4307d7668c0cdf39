# A leader that was cut off from a few servers kept its shard

**Found by:** an independent test with partitions, by a model that wrote none of the code.

**Symptom:** a shard's leader could reach neither the manager nor one other server. The map had it as down, but it stayed the leader, and every write to the shard failed because it reached fewer than k+m servers.

**Cause:** followers that get heartbeats never take over, and the leader did not receive the map that had it as down.

**Fix:** a follower that is up and in contact with its leader takes over once its map has had that leader as down for 8 failure timeouts, plus one for each replica before it. Its own map may be the outdated one, so each version of the map justifies one takeover. A shard already does not return to a server that is down.

A leader that reaches the manager but too few other servers stays, and creates their chunks [through another server](relayed-connections.md). Test: `RelayWithoutSpareServerTest`.

**Cost:** writes to the shard fail or wait for about 5 s after the leader is marked down.

**Tests:** `tests/regressions/test_partly_cut_off_leader_blocks_writes.py`.
