# Replicas on failed state directories counted in what the site survives

**Found by:** a review of the code, by a model.

**Symptom:** with two of a shard's four replicas on failed state directories, `status` named the directories but still said "any host and 2 disks".

**Cause:** the count left out only servers that are down, and read the replicas only at a site with shared hosts or racks.

**Fix:** the manager also reads the shard records while a state directory has failed, and leaves its replicas out.

**Tests:** `tests/regressions/test_failed_state_directory_counts_as_replica.py`.
