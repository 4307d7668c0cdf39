# `rejoin` presented a truncated file as complete

Found by an independent test of the two sites, by a model that wrote none of the code. A half-written staged file arrived below `/reconciled` without its mark.

**Cause.** The copy carried only the attributes.

**Fix.** An incomplete file is stored below `.recovered` in its dataset's place under `/reconciled`, and its note says "incomplete". Both work with a peer of any format. In format 3 the copy also has the mark.

**Cost.** None.

**Tests.** `tests/regressions/test_rejoin_removes_incomplete_mark.py`.
