# A listing read the keys of a common prefix one at a time

**Found by:** an independent test of the gateway, by a model that wrote none of the code.

**Symptom:** with the delimiter `-` and `MaxKeys=1`, one page over 200,000 files took more than 60 s.

**Cause:** the walker asks the shard for as many entries as the page still lacks, plus one, and dropped those of the last common prefix one by one.

**Fix:** after each response it continues behind that prefix.

**Test:** `tests/regressions/test_listing_reads_common_prefix_key_by_key.py`.
