# A read during a planned switch reported a lost primary

**Found by:** an independent test of the core, by a model that wrote none of it.

**Symptom:** during 12 switches without a fault, about 20 reads of an absent name got 503 with "primary lost after sequence 1".

**Cause:** the servers of a site learn its new role at different times. A server that was not a replica took a dataset that its shard called incomplete for the result of a promotion. This is from reading the code, and was not traced.

**Fix:** at a site that was neither promoted nor fenced, that outcome is a transient error, and the client repeats the request. Answering "not found" was rejected: the server's role may be the outdated one, and the new primary may have the name.

**Remaining:** a read of an absent name can still get 503 with "neither site is the primary" while servers of both sites have the role of a replica: 2 to 38 of about 5,000 reads in each of four runs. One read got a redirect to the other site.

**Test:** `tests/regressions/test_switch_reports_lost_primary_for_absent_name.py`.
