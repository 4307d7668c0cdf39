# A leader's crash was thought to end long reads of replaced staged files

**Found by:** a review of the code and the journal, by a model. The report is wrong.

**Claim:** read leases exist only in the leader's memory, so after its crash a replaced version is freed under its reader.

**Evidence:** `end_retirements` frees nothing for 30 s after a takeover, and a reader renews its lease every 10 s. A reader that had read nothing got the whole replaced version 45 s after the leader was killed.

**Tests:** `tests/regressions/test_reader_keeps_replaced_version_after_leader_crash.py`, which passes.
