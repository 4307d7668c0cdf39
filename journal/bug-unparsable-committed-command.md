# One request aborted every replica of a shard, also after a restart

**Found by** an independent test of the limits and guards, by a model that wrote none of them.

**How it showed.** A `Mutate` request of 400 bytes from a read-only key, with 99 nested unknown groups, ended every server of its shard. They ended again at each start.

**Cause.** Protocol Buffers parses 100 levels. The mutation is at level 1 of the request but at level 3 of the shard's command, so the leader accepted and committed what no replica could parse, and a replica must not skip a command.

**Fix.** Commands, records and outcomes are parsed with a limit of 200, so a site that has such an entry starts again. The leader discards the unknown fields of mutations before it commits them, except in replicated events, whose digest covers them. `ReleaseSegment`, the only other user's request that is embedded in a command, had the same fault and is treated alike.

Discarding during replay was rejected, because it changes stored extents that other replicas already hold. The fix is not behind the format gate, because aborted servers would keep the format from rising.

**Cost.** One reflective pass over each mutation at the leader, not measured by itself.

**Tests.** `src/metadata/service/unknown_fields_test.cpp` and `test_nested_unknown_fields_halt_shard.py`.
