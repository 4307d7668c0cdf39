# Relaying a connection around a cut path

**Problem.** A detector that alone could not reach a shard's leader stalled for the whole fault, because every replica named the same leader. A leader that could not reach one server of a site without a spare opened no segment, and the manager marks a server down only if three others cannot reach it.

| Option | Result |
|---|---|
| The client asks for a takeover | Not built. Any key could move shards, and two cut-off detectors would alternate them |
| The leader resigns if it cannot open segments | Not built. The other replicas may be no better, and the shard returns to its preferred server |
| A server-only call that carries the client's request and access key | Not built. The leader would act for a key that it has not authenticated. It needs a list of methods, a second path for memory budgets, and a way to learn that the client has gone, without which an abandoned deletion could run late |
| **Another server passes the frames of a whole connection** | Chosen. The client authenticates to the leader itself, so grants, budgets, revocation and disconnection work as on a direct connection |

## As built

`RelayConnection` is the first request of a control connection. The server connects to the named server of its own map and copies frames both ways, until either side closes. It refuses listeners with TLS, so the WAN gives no access to a site's network, and frames with a payload. Frames in transit share a sixteenth of `rpc_memory`, by access key. Version 0.6.0 refuses the request, and the caller waits as before.

| Caller | Tries a relay when | Through |
|---|---|---|
| A client's `ShardRouter` | A ping of the leader has been unanswered for half of `failure_timeout`. A leader that has failed for everybody is replaced before that | Another replica that has just answered |
| A leader's `ChunkServerClient` | A segment needs a suspected server that the map has as up, and it is silent for a quarter of `failure_timeout` | Any server that is not suspected |

Both probe the direct path every two failure timeouts, and return to it. The router closes the connection that it leaves: its calls then repeat with their request ids, and it cannot deliver a mutation much later.

**Not covered.** Appends and reads are not relayed; they avoid the server. A client that cannot reach one server of a site with exactly k+m therefore still cannot write. The servers' other calls to a leader, such as chunk reports, are not relayed either.

**Cost.** None on a healthy path. A relayed call has one more hop, and takes two descriptors on the relay. The leader's logs name the relay's address as the peer's.

## Numbers

In the simulator, with a failure timeout of 500 ms and a file every 50 ms (`tests/simulation/relay_test.cpp`):

| Cut path | Before | After |
|---|---|---|
| Client to leader | Writes fail after 60 s | Longest write below 1 s |
| Leader to one of six servers at 3+3 | Writes fail after 60 s | First write below 1.5 s, later ones below 0.1 s |

With real processes, on a machine with a load average of 150, a mount's longest write took 1.3 s when its packets to the leader were dropped, and 1.6 s when they were rejected, in one run each. That misses the aim of 1 s. It was not traced; each thread of a mount has its own router, and finds the fault by itself.
