# A wait for a directory fails at the replica during a switch

**Found by:** an independent test of replication, by a model that wrote none of it.

**Symptom:** 189 of 915 runs of `wait --remote-safe` for a remote-safe directory exited with 4 during 16 switches; 50 said "this site has no replica".

**Cause:** [the wait starts again](bug-wait-denies-replica-during-switch.md) only if the client's map calls its site the primary. A replica asks its peer, and turns every refusal into `kPrimaryUnreachable`.

**Open:** the client cannot tell that error from a WAN cut, so repeating it would delay the error of every cut. A distinct answer needs a change of the protocol, and there was no time to attempt it. Repeat the command after the switch.

**Test:** `tests/regressions/test_directory_wait_fails_during_switch.py` is expected to fail in some runs.
