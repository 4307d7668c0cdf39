# A full backlog leaves its refusal behind a full North (open)

**Found by.** An independent test of admission and quotas, by a model that wrote none of it. The release of format 4 has it too.

**Symptom.** North was filled with files of mixed sizes in several datasets. The primary's backlog stayed above its limit, but 1 to 5 of 15 samples of `status` were not `refusing`. Once, under load with faults, single puts took up to 101 s instead of failing.

**Cause.** `AdmissionController::record_replication_reads` counted North's reads as progress of the backlog, also those of copies that then failed because North was full. `TierGovernor` refuses only 5 s after the last progress.

**Partial fix.** North marks each dataset that it holds back for lack of space. The primary's manager already reads that list every 2 s, and ignores the reads while it has such a dataset. Acknowledged bytes still count.

**Still open.** The test failed in 2 of 20 runs, at a load average above 200: 4 of 15 samples were not `refusing`, and the put was refused. In one of them North retried its writes for over 30 s, and no dataset was held back yet. A second attempt also ignored the reads while North's own admission refused files. It failed in 4 of the first 12 runs and was undone. Not traced: whether North's refusal comes and goes, or whether the last puts hide real acknowledgements from the test.

**Rejected.** Always ignoring the reads: a file whose copy takes over 5 s frees nothing until it is acknowledged, so a working site would refuse writers.

**Cost.** After North has space again, a full backlog refuses writers until the first file of a held-back dataset is acknowledged.

**Test.** `tests/regressions/test_full_north_stalls_writers_without_refusal.py`, an intermittent expected failure.
