# A dead server blocked the evacuation of an etcd member

**Found by:** an independent test of the change to seven etcd members, by a model that wrote none of it.

**Symptom:** at eight servers and m = 3, an evacuation never ended while the one server without a member was down.

**Cause:** `find_surplus_etcd_voter` counted that server as a replacement.

**Fix:** it counts only servers that are up and active, and whose state directory has not failed. The member is then removed, and the other server fills the vacancy when it returns.

**Cost:** until then six voters survive two failures, not three.

**Tests:** `tests/regressions/test_dead_spare_server_blocks_evacuation.py`.
