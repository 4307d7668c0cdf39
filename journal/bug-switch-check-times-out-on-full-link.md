# The check before a planned switch timed out on a full link

**Found by** a simulation test, during [another fix](bug-keys-copied-one-way.md).

**Symptom.** With a backlog on a slow WAN, `admin switch-roles` failed with "the switch has not started", although the replica was reachable.

**Cause.** The check needed several round trips within 3 s, and one takes seconds behind the queued replication.

**Fix.** It needs only the peer's map, and waits up to 10 s for that. The peer accepts the switch after the writes have stopped, when the links empty.

**Cost.** During a cut the refusal takes about 20 s instead of 3.

**Test.** `HandoverTest.SwitchStartsWhileABacklogDelaysEachRoundTrip`, which models the queue as a delay of 1.2 s. Three attempts with real servers and backlogs at 0.5 to 2 MB/s did not show the failure.
