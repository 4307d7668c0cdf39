# A depth that is added during a WAN cut blocks `admin rejoin` (open)

**Found by** an independent test of the fixes for dataset depths, by a model that wrote none of them. Format 2 has it too.

**How it shows.** A beamline with its own `dataset_depth` is added and written during a WAN cut, and the primary is then lost. The merge creates the beamline at the promoted site with the default depth, and stops with "is not a dataset". The old primary keeps the files and stays fenced.

`admin reconcile` has the same gap after a rollback of the primary to before the beamline existed: it creates the beamline with the default depth, skips its datasets and exits with 0. The primary then says that the files do not exist, while North keeps them.

**Cause.** Only a replica copies depths. The merge neither copies nor compares them.

**Fix left to try.** The promoted site's manager makes each depth of its fenced peer pending for a beamline that it lacks, and the merge waits for that before it creates the beamline. If both sites have written the beamline with different depths, the entries must be merged by path.

**Test.** `test_depth_added_during_wan_cut_blocks_rejoin.py`.
