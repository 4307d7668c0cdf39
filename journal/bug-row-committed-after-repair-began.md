# A repair did not verify rows that were committed after it began

**Found by:** a review of the code, by a model.

**Symptom:** a unit test of the state machine committed a row into a segment during and after the rebuild of one of its chunks. By the code, a wrong cell of that row would be decoded into the new chunk unnoticed, and readers would reject both cells. No run of the real programs showed it.

**Cause:** a repair seals the segment and then lists its rows. The first guess, that the seal excludes later rows, was wrong: files commit out of order, and only rows past the sealed length were refused.

**Fix:** in format 4, a segment accepts no row once a repair or move of one of its chunks has begun. The writer stores the row elsewhere, as after any seal. Listing the rows again before the repair commits would miss those that come later still.

**Cost:** such rows are written twice, and North fetches them again. It was not measured.

**Tests:** `StateMachineTest.RowThatARepairCannotHaveVerifiedIsRefused`.
