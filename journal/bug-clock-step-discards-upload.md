# A clock step discarded a multipart upload

Found by an independent test of partitions and clocks, by a model that wrote none of the code. The leader's clock was 8 days ahead for 70 s.

**Cause.** The age of a part was a difference of wall times.

**Fix.** In format 3 it is measured by the shard clock. Parts stored before the upgrade keep the old rule.

**Cost.** A shard's downtime does not count, so parts may expire later.

**Tests.** `tests/regressions/test_clock_step_discards_multipart_upload.py`.
