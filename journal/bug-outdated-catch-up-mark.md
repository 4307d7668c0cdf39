# A replica refused a replicated dataset for good

Found by an independent test of the two sites, by a model that wrote none of the code. North was promoted while it was being filled, and later became the replica again.

**Cause.** Its catch-up mark named an event of the discarded history, and comparisons only raised marks.

**Fix.** A comparison also lowers a mark to the primary's value.

**Cost.** None.

**Tests.** `test_outdated_catch_up_mark_refuses_dataset.py` in `tests/regressions`.
