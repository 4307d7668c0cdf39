# A full backlog left its refusal behind a full North

**Found by.** An independent test of admission and quotas, by a model that wrote none of it. The release of format 4 has it too.

**Symptom.** North was filled with files of mixed sizes in several datasets. The primary's backlog stayed above its limit, but 1 to 5 of 15 samples of `status` were not `refusing`. Once, under load with faults, single puts took up to 101 s instead of failing.

**Cause.** `AdmissionController::record_replication_reads` counted North's reads as progress of the backlog, also those of copies that then failed because North was full. `TierGovernor` refuses only 5 s after the last progress.

**Fix.** The primary's manager ignores the reads while North refuses new files, or holds back a dataset for lack of space. It already polls both every 2 s. Acknowledged bytes still count.

**First attempt.** The held-back datasets alone left 2 failures in 20 runs: North retried its writes for over 30 s before any dataset failed.

**Rejected.** Always ignoring the reads: a file whose copy takes over 5 s frees nothing until it is acknowledged, so a working site would refuse writers.

**Cost.** After North has space again, a full backlog refuses writers until the first file of a held-back dataset is acknowledged.

**Test.** `tests/regressions/test_full_north_stalls_writers_without_refusal.py`.
