# A full backlog leaves its refusal behind a full North (open)

**Found by.** An independent test of admission and quotas, by a model that wrote none of it. The release of format 4 has it too.

**Symptom.** North was filled with files of mixed sizes in several datasets. The primary's backlog stayed above its limit, but 1 to 5 of 15 samples of `status` were not `refusing`. Once, under load with faults, single puts took up to 101 s instead of failing.

**Cause.** Read in the code, not traced: `AdmissionController::record_replication_reads` counts North's reads as progress of the backlog, also those of copies that then fail because North is full. `TierGovernor` refuses 5 s after the last progress, or after two minutes above the limit in which less than 5% was freed.

**Status.** No fix was attempted, for lack of time. Ignoring the reads is no fix: a file whose copy takes over 5 s frees nothing until it is acknowledged, so a working site would refuse writers. The untried option is to ignore the reads only while North reports that it is full.

**Test.** `tests/regressions/test_full_north_stalls_writers_without_refusal.py`, an intermittent expected failure.
