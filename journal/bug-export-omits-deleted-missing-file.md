# `export-unreplicated` omitted a deleted file that only the primary had

Found by an independent test of the operator's tools, by a model that wrote none of them. North had published a file of a removed dataset [without its bytes](bug-removed-dataset-holds-back-others.md). The file became readable during a WAN cut, and the export exited with 0 without it.

**Cause.** The export looked for deleted files only in the unacknowledged events.

**Fix.** It also visits `peer_missing_file_ids`.

**Test.** `tests/regressions/test_export_omits_deleted_file_that_north_lacks.py`.
