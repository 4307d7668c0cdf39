# Seven servers on fewer hosts lose the etcd quorum (partly open)

**Found by:** an independent test of the change to seven etcd members, by a model that wrote none of it. Version 0.3.0 has it too.

**Symptom:** with seven servers on six hosts at m = 3, `status` said that the site survives any host and two disks. Those failures stop reads and writes.

**Cause:** one host has two of the seven members, and the assessment did not count members.

**Fix of the status:** the manager counts the healthy voters beyond a majority, less those of the worst host or rack. `domains` reports that beside the counts for data, and the line "Survives" begins with the lower number. That also corrects the line for five or six servers, and for 10+4 with one server on each host, whose data survives a host and three disks and whose quorum a host and two.

**Fix for directories that fail first:** at m = 3, the healthy members remove a voter that no server can replace, if its server reports a failed state directory, it is not healthy, and five voters remain. That took 7 s in the test. Three of the five then survive the host. The server rejoins like any other once its directory works. The earlier argument that no fix exists had overlooked that the test's faults were 10 s apart. The voters of a crashed host stay, because a restart must not cost them their directories.

**Faults at the same time have no fix** with quorums of these servers. The double host with two state directories is one tolerated failure, and the other three servers are another. The survivors of the two have no server in common, so if both were quorums, a partition would give two. Nothing is lost.

**Cost:** the manager lists the etcd members every four failure timeouts at every site, not only at those with shared hosts or racks. A site with five voters left needs 120 failure timeouts for a cold start from three directories.

**Tests:** `tests/regressions/test_status_ignores_etcd_members_on_one_host.py`, `test_failed_etcd_voters_stay_without_replacement.py`, and `test_shared_hosts_lose_etcd_quorum.py`, which now injects its faults at once and is expected to fail.

**The tests' set-up** assigns new hosts, after which the site spreads its shards again. That took 4.7 to 6.4 s in ten runs, and was incomplete after the fixed 10 s in a run at a load average of 100. No promise bounds it, so the set-up now polls for up to 30 s more before the first fault.
