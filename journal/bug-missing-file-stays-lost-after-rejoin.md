# A file that North had without bytes stayed lost after a rejoin

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** the devices of four primary servers are absent, so North [publishes a file without its bytes](bug-removed-dataset-holds-back-others.md). North is promoted, and the primary rejoins with all devices. The file is "recorded as lost" at its path, and readable only below `/reconciled`.

**Cause:** the rejoin treated it as any common file that the promoted site cannot read, and set it aside.

**Fix:** before it merges a dataset, the fenced site stores its bytes of the promoted site's missing files under their own ids, one at a time. The merge handles a file that it cannot read as before.

**Test:** `tests/regressions/test_file_on_late_disks_stays_lost_after_rejoin.py`.
