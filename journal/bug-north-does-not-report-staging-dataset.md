# North's `ls -r` and `wait` overlooked a staging dataset

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** `ls -r` of a proposal listed it as empty and exited with 0. `wait` for a path in it never ended.

**Cause:** only a dataset that was the argument was checked, and the wait took the refusal for a file that had yet to arrive.

**Fix:** the walk checks each empty open dataset until the primary is found unreachable, and names each staging dataset on standard error. The wait returns that refusal.

At first the listing exited with 4. That failed six tests, and would fail every script that lists a tree at North while any dataset in it is staged. A listing at North omits other unreplicated files with the status 0 too. The first version also checked one dataset at a time, which took 14.5 s for 500 empty ones instead of 1.5 s; it now checks 16.

**Cost:** one request for each open dataset of a recursive listing.

**Not changed:** `find` and `du` on North's mount fail there with `EREMOTE`, because an empty listing would be a wrong answer.

**Tests:** `test_north_does_not_report_staging_dataset`.
