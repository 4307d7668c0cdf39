# Seven servers on fewer hosts lose the etcd quorum (open)

**Found by:** an independent test of the change to seven etcd members, by a model that wrote none of it. Version 0.3.0 has it too.

**Symptom:** with seven servers on six hosts at m = 3, `status` says that the site survives any host and two disks. Those failures stop reads and writes.

**Cause:** one host has two of the seven members, and the assessment does not count members by host.

**Left to try:** include the members in what `status` says the site survives. No attempt was made yet.

**Tests:** `tests/regressions/test_shared_hosts_lose_etcd_quorum.py`, expected to fail.
