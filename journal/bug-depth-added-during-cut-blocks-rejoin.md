# A depth that was added during a WAN cut blocked `admin rejoin`

**Found by** an independent test of the fixes for dataset depths, by a model that wrote none of them. Format 2 has it too.

**Symptom.** A beamline with its own `dataset_depth` is added and written during a WAN cut, and the primary is then lost. The merge created the beamline at the promoted site with the default depth, and stopped with "is not a dataset". After a rollback of the primary to before the beamline, `admin reconcile` skipped its datasets and exited with 0. `admin reload` also exited with 0 for a depth that a beamline without files could not get.

**Cause.** Only a replica copied depths. The comparison failed at a path that was no dataset at the peer, so such datasets were never marked. The reload checked only the beamlines in the cluster map, which lists one once it has files.

**Fix.** A primary or promoted site adopts the depth of a beamline that exists only at its peer, and the merge waits for that. If both sites have written the beamline with different depths, a path that is no dataset at the peer counts as an empty history there, so its entries are merged by path. The reload looks the beamline up, and fails if it exists.

**Cost.** A reload that adds a depth needs the shard of `/`.

**Tests.** In `tests/regressions`: `test_depth_added_during_wan_cut_blocks_rejoin.py`, `test_rejoin_stops_at_beamline_with_two_depths.py`, `test_rolled_back_primary_changes_depth_at_north.py` and `test_reload_accepts_depth_of_empty_beamline.py`.
