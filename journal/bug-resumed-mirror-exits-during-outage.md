# A resumed `follow --output-directory` exited during an outage

**Found by:** an independent test of the clients, by a model that wrote none of them.

**Symptom:** with the directory of an earlier run, the follower exited with 1 if the dataset's shard was down for longer than `operation_timeout`. With a new directory it waited.

**Cause:** the search for the checkpoint's event returned transient errors.

**Fix:** it repeats the request, as the mirror's other reads do.

**Test:** `tests/regressions/test_resumed_mirror_exits_during_outage.py`.
