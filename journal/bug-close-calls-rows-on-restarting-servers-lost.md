# A close called rows lost whose servers were only restarting

**Found by** the simulator, in a seed whose course an unrelated change had altered.

**Symptom.** After a power failure of the site, a close failed with "rows are lost". Its segment had one damaged chunk, and m chunks on servers that the map still had as down.

**Cause.** The [check for lost rows](bug-close-acknowledges-lost-rows.md) used the condition for a restore from the peer, which counts servers that are down once a segment has other damage. A needless restore costs only traffic, but a refused close is final.

**Fix.** If damaged chunks and evacuated dead servers alone do not make the segment lost, the answer is `kUnavailable` for 20 s after a server has changed its state or the leadership has begun, and the client repeats the close.

**Rejected.** Waiting without a limit: the client's other mutations in the same request wait too, and would all fail at `operation_timeout`.

**Cost.** If the servers stay down, the close fails up to 20 s later.

**Test.** `ReturningServerTest` in `tests/simulation`.
