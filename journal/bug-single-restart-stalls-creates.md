# The restart of one server stalled creates during a WAN outage

**Superseded** by [one rule for an unknown history](unknown-history.md), which fixes what is called open or unfixable below, and deletes provisional misses. The rest records the earlier design.

**Found by:** an independent test of the core, by a model that wrote none of it.

**Symptom:** after a power loss of the primary during a WAN cut, a create on the mount took 14 s during a later `admin restart`.

**Cause:** the [delay of a provisional miss](bug-rolled-back-primary-denies-file-to-head-request.md) was measured from the start of the leader's process, so it applied again whenever a restarted server led an uncompared shard.

**Fix:** a leader whose delay has ended marks its shard, and the servers exchange these marks in memory with the compared shards. Only a stop of all servers loses them. One start time for the whole site was rejected: a shard whose servers start late would not wait for a reachable North.

**Cost:** a server that leads a shard before its first exchange, which it makes at its start and each second, delays a miss until then.

**Test:** `tests/regressions/test_single_restart_stalls_creates_during_wan_cut.py`.
