# A redirected read of an absent name exited with 4 after a rejoin

**Found by:** `promise_check --failback`. The cause comes from reading, and that check was not run again.

**Symptom:** just after a rejoin, `get` of a name that neither site had reported "not replicated".

**Cause:** a replica that is catching up refuses the dataset's lookups, so the client opens the file at the primary. Any failure there returned the first refusal.

**Fix:** after "not found" there, the client asks its site to resolve the miss, as for any other. The first answer is not passed on, because a promoted peer gives it for names that the lost primary may have had.

**Test:** `RejoinTest.RedirectedReadFindsAnAbsentNameAbsentWhileTheReplicaCatchesUp`.
