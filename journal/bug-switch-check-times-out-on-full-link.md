# The check before a planned switch timed out on a full link

**Found by** a review of the switch, by a model.

**Symptom.** With a backlog on a slow WAN, `admin switch-roles` failed with "the switch has not started", although the replica was reachable.

**Cause.** The check needed several round trips within 3 s, and one takes seconds behind the queued replication.

**Fix.** It needs only the peer's map, and waits up to 10 s for that. The peer accepts the switch after the writes have stopped, when the links empty.

**Cost.** During a cut the refusal takes about 20 s instead of 3.

**Test.** `FullLinkHandoverTest.SwitchStartsWhileABacklogFillsTheLinks`.
