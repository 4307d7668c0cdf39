# A dead server blocks the evacuation of an etcd member (open)

**Found by:** an independent test of the change to seven etcd members, by a model that wrote none of it.

**Symptom:** at eight servers and m = 3, an evacuation never ends while the one server without a member is down.

**Cause:** `find_surplus_etcd_voter` counts that server as a replacement.

**Left to try:** count only servers that are up. No attempt was made yet.

**Tests:** `tests/regressions/test_dead_spare_server_blocks_evacuation.py`, expected to fail.
