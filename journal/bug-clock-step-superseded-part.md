# After a clock step an upload got a superseded part's bytes

Found by an independent test of partitions and clocks, by a model that wrote none of the code. ListParts named the older of two uploads of a part.

**Cause.** They were ordered by the leader's wall clock.

**Fix.** They are ordered by the serial number of their extent lists.

**Tests.** `tests/regressions/test_clock_step_lists_superseded_part.py`.
