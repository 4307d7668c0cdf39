# A beamline with its own depth never replicated if North was reloaded second

**Found by** three independent tests, of the two sites, of the operator's tools and under load, by models that wrote none of the code.

**How it showed.** A beamline with `dataset_depth = 4` was added at the primary and written. North fixed the default depth for it when the first events arrived, refused the right value for good, and `get -r` there called an empty tree complete.

**Cause.** Each site took the depth from its own configuration, or from the default once the beamline held data. Nothing compared the two.

**Fix.** The manager of a replica site copies the depth of each beamline that the primary lists, over its own, which also releases a North that is already in this state. A dataset is replicated only once the depths agree. The cached map of the primary can be a second older than a new beamline, so it is fetched again for a beamline that it does not list. A site that is a replica or has changed its role no longer compares its configuration's depths with the stored ones.

The first version skipped that comparison only in the roles replica and promoted. An independent test showed that after `switch-roles` the new primary's servers then refused to start with a file that had worked until then. It also found that a depth which is added during a WAN cut blocks a later `rejoin`; see [that bug](bug-depth-added-during-cut-blocks-rejoin.md).

The same test found a loss that the first version had introduced. A primary that was rolled back to before a beamline existed created it again with the default depth. North copied that over its own, and its remote-safe files became unreachable, also after a promotion. The case had been considered and dismissed as remote. North now adopts a depth only if it has no entry below the levels that both depths treat alike; otherwise it keeps its depth and reports the datasets as held back (`test_rolled_back_primary_changes_depth_at_north.py`). A walk from the beamline's directory failed that test, because `reconcile` empties the ancestors at North for a moment, so the check starts from the shards' lists of datasets.

Two more faults of the first version came from that test. Adoption before format 3 stopped North's rolling upgrade, because its older servers refused the changed depth; it now waits for format 3, and no test in the suite covers that. And a depth that only North had configured stalled a beamline without files, which the primary does not list (`test_replica_depth_stalls_directories.py`).

**Cost.** The first replication of such a beamline needs North's etcd, and starts up to two failure timeouts later.

**Tests.** `src/topology/beamline_depths_test.cpp`, `test_new_beamline_never_replicates.py`, `test_replica_depth_setting_stops_site_after_switch.py` and `test_beamline_depth_reloaded_at_primary_never_replicates.py`.
