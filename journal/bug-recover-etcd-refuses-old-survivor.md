# `recover-etcd` refuses a survivor that is behind

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a majority of etcd's directories is destroyed, and the survivors lack a takeover. `admin recover-etcd` changes nothing, and the site cannot restart, although its stores and devices are intact.

**Cause:** the command [only verifies a copy](etcd-majority-loss.md), and cannot update it. The loss exceeds the tolerated failures.

**Not fixed.** Left to try: rebuild the missing shard records from those that the replicas have stored, and verify the result against the log chunks. It was not built.

**Tests:** `tests/regressions/test_recover_etcd_refuses_member_that_is_behind.py`, expected to fail.
