# A rolled-back primary answers HEAD of a remote-safe file with 404

**Superseded** by [one rule for an unknown history](unknown-history.md), which fixes what is called open or unfixable below, and deletes provisional misses. The rest records the earlier design.

**Found by:** an earlier report that had no test; a model then reproduced it.

**Symptom:** a rolled-back primary answered S3's HEAD of a remote-safe file with 404, and the mount's lookup with `ENOENT`, until the sites had compared. If its copy preceded their first contact, every reader got "not found".

**Cause:** HEAD and the mount accepted a miss before North had compared the shard, so that ingest continues after a restart during a WAN outage. A primary without `peer_instance_id` counted as compared, because its replica may not exist yet or may be too old to report.

**Fix:** the shard decides, so it applies to old clients too.

- A key that may write neither the name nor anything below it gets the error of any other reader.
- For a key that may, the miss waits for the comparison until 15 s after the server's start, which suffices if the WAN is up.
- A primary counts as compared only while it has no `instance_id`, just after its creation or upgrade, or if it has reached a replica older than format 4.

**Cost:** after a restart of all the primary's servers without North, writers that look a name up first stall for up to 15 s, and read-only keys get an error for missing names. That now includes a primary whose replica has never run.

**What cannot be fixed:** the answer to a key that may write, during a cut. `test_restarted_primary_refuses_head_of_new_object.py` restarts the primary in state S during a cut, and requires 404, without which rclone and the kernel create no file. This bug's test puts S back during a cut, and forbids 404. The primary has [the same state and messages](bug-rolled-back-site-during-cut.md#what-cannot-be-fixed) in both, so it can pass only one, and ingest was chosen. A copy from before format 4 is likewise the state of a site in the middle of its upgrade, whose replica will report nothing.

**Tests:** `tests/regressions/test_rolled_back_primary_denies_file_to_reader.py` and `RestartedSiteTest.WritersLookupAtARolledBackPrimaryWaitsForAReachableNorth`. `test_rolled_back_primary_denies_file_to_head_request.py` covers the rest.
