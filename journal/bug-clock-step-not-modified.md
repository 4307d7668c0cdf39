# After a clock step a GET answered 304 for other bytes

Found by an independent test of partitions and clocks, by a model that wrote none of the code. `Last-Modified` went back with the leader's clock.

**Cause.** Events and staged files took the wall time as it was.

**Fix.** In format 3 a dataset's time advances by at least half the elapsed shard clock. Adding 1 ns would leave `Last-Modified` equal, and the whole interval would never converge.

**Cost.** After a clock was ahead, the datasets that changed meanwhile have times in the future for twice the error.

**Tests.** `tests/regressions/test_clock_step_answers_not_modified_for_other_bytes.py`.
