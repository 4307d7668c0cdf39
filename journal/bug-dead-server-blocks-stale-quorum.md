# One dead server blocks the replacement of a stale etcd quorum (partly open)

**Found by:** a review of the code, by a model.

**Symptom:** a majority of etcd's directories is rolled back, and one other server is dead. The stale members stop, and the site stayed down until that server ran again, if necessary with blank devices. The faults exceed the tolerated ones, and nothing is lost.

**Cause:** a server started a new cluster from its directory only if every server answered. Otherwise two servers that cannot reach each other could start two clusters with one site id.

**Fix:** servers report the voters of the last quorum that they saw. One server may be silent if no reply lists it as a voter, and a third server lists the recovering one. The silent server cannot meet the same rule, because it would need that third server's reply. `recover-etcd` still needs every server.

The first version never passed the turn to the next directory while a server was silent, and failed the test. A member that stops just after an update often [has not recorded its commit](etcd-majority-loss.md), so a cluster that is forced from it lacks the update.

**Not fixed:** the site still waits for a dead member, for two dead servers, and if every other directory lacks the last commit. Continuing with the stale members was rejected for that case: the silent server may have the only current directory, which would then be set aside.

Two further options were examined and not built. The test passed in 15 of 15 runs then, so neither could have been verified.

| Option | Obstacle |
|---|---|
| Mark the last entries of the copy's log as committed before forcing it | An entry that a later leader replaced can have the revision and epoch of the real update. The evidence compares only those, so the site could continue with a wrong log chain |
| Update the copy from the saved shard records, as `recover-etcd` does | A site that is killed just after an update has often not flushed that record either |

**Cost:** in that case the last directory is copied and tried again every eight failure timeouts.

**Tests:** `tests/regressions/test_stale_quorum_waits_for_server_without_member.py`, `EtcdRecoveryPolicy.OmitsOnlyASilentServerThatCannotFormASecondCluster`, and `test_dead_server_blocks_replacing_stale_quorum.py`, which stops the site at once and is expected to fail at times.
