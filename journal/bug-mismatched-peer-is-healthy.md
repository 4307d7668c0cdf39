# A replacement of North that could never replicate cleared every warning

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** North was rebuilt at its addresses with another `shard_count`, another name or `role = "primary"`. The warning about the unreachable peer ended, both sites said `ok`, and `wait / --remote-safe` succeeded while North was empty.

**Cause:** the monitor took any answer for a healthy peer, and acknowledgements were withdrawn only by a comparison, which never began.

**Fix:** [the lease](unknown-history.md#the-lease) makes nothing remote-safe without a comparison. `describe_peer_mismatch` is the one test of a peer's names, shard count and role, for the lease and for the monitor. Only a matching answer counts as contact, so the warning never ends before replication can start: after 10 s a mismatch is the critical finding `peer_mismatch` at both sites. The delay covers a handover, whose roles change at one site after the other.

**Cost:** the manager fetches the peer's whole map every 2 s instead of its version.

**Tests:** `PeerMismatchTest` in `tests/simulation`.
