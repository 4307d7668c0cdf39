# Acknowledgements never expired

**Symptom:** the primary called files remote-safe that no other site had. North had been rolled back and promoted during a cut, or the fenced site had been destroyed during a rejoin and the promoted site had become the primary of a site that had not connected.

**Cause:** a stored acknowledgement counted until the peer withdrew it, which needs a contact.

**Fix:** [a lease](unknown-history.md#the-lease).

**A gap,** found by an independent test by a model: a `wait` for a directory that spanned a rollback of North awaited only the datasets that had a backlog at its start. Its last query now also returns those with a withdrawn acknowledgement, and all without the lease (`RollbackTest.RunningWaitCoversTheFilesThatNorthLosesMeanwhile`).

**Tests:** `test_primary_calls_file_remote_safe_that_north_lacks.py` and `test_interrupted_rejoin_leaves_acknowledgements.py` in `tests/regressions`.
