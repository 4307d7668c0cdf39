# A replica with an old map applied the log differently, and deleted live chunks

**Found by** an independent test of the operator's tools, by a model that wrote none of them.

**How it showed.** A server was paused while a beamline with `dataset_depth = 2` was added. When it resumed, the log reached it before the map, and its replicas refused directory renames that the leader had committed. It later led those shards, found the segments of later files unreferenced, and deleted their chunks.

**Cause.** The state machine read the depths from the server's own map, so a command's outcome did not depend on the log alone.

**Fix.** At format 3 each command carries the depths that differ from the default, and the state machine uses only those. Making followers wait for the map was rejected: one with a newer map would still diverge.

Three related races remained, and are closed too. The shard's record keeps the last depths, and a new leader with an older map and other depths waits for the map. The manager used to test whether a beamline exists and then store its depth, so a write between the two was hidden. And `status` listed a beamline before every leader had its depth. A new depth is now pending first, during which the beamline cannot be created. Every shard commits the pending depth, the manager tests for the beamline, stores the depth, has every shard commit that, and only then clears the mark.

**Cost.** A few bytes in each command for each such beamline. Adopting a depth takes three changes of the map and needs every shard. Before format 3 a replica still uses its own map.

**Not done.** `admin reload` exits with 0 if the beamline exists as an empty directory that the map does not list. The beamline keeps the default depth, the manager logs an error, and the next reload fails.

**Tests.** `src/metadata/state/command_depths_test.cpp`, `Configuration.NewDepthIsPendingUntilEveryShardHasIt` and `test_replica_with_old_map_diverges_and_deletes_files.py`. No test delays a new leader's map.
