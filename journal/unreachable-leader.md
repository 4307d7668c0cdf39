# A leader that sends heartbeats but receives no calls

**Problem.** If packets to a server's port are dropped while its own connections work, its heartbeats arrive and are answered, so no follower suspects it. Clients cannot reach it. The manager marks it down after 2 to 4 s, and followers then waited 8 more failure timeouts. A detector with 100 files/s stalled for 5.8 s, against 0.5 s for a paused leader.

| Option | Result |
|---|---|
| Shorten the wait after the manager's decision | Not built. That decision alone takes over 2 s, and a follower's map can be the outdated one |
| Every follower calls its leader each tick | Not built. It doubles the heartbeat traffic of an idle site |
| The client asks for a takeover | Not built. One cut-off client, or any read key, could then depose a working leader |
| **A follower probes the leader when a router asks it who leads** | Chosen. Stall 1.03 s, in one run with 16 servers and a failure timeout of 500 ms |

A router asks the other replicas only when its leader is overdue, and it asks them all within a few milliseconds. Each then calls the leader once. After a timeout it treats the leader as disconnected, and its heartbeats as no proof of contact, until a probe is answered. The existing pre-vote decides: a follower that still has contact prevents the takeover, so a fault on one path deposes nobody. A healthy site sends no probe, and a key that repeats the query causes at most one for each pair of servers and tick.

The stall is the router's wait (0.6 failure timeouts), the probe's (0.6 to 1) and the takeover.

A detector that alone cannot reach a leader calls it [through another replica](relayed-connections.md).

**A wrong guess.** The first test counted epochs to show that the shard changes hands once. The epoch also rises with each log segment.

Tests: `LaggingServerTest.LeaderThatReceivesNoCallsIsReplacedOnceWithinOneSecond`, `LeaderThatOnlyTheClientCannotReachKeepsItsShard`.

The probe also finds a leader whose main loop hangs, so the mutation that removed only that leader's own check was no longer detected. It now removes both.
