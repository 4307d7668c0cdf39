# A dataset that a writer finished at a promoted site stayed unsealed

**Found by:** an independent test of recent fixes, by a model that wrote none of them.

**Symptom:** a key that is not an admin key created and finished a dataset at a promoted site. During a WAN cut after the rejoin, `get -r` of it and `stat` of an absent name exited with 4 at the replica, instead of 0 and 3.

**Cause:** [such a dataset begins no seal](bug-write-at-promoted-site-hides-lost-files.md), because the lost primary may have had files in it. The rejoin did not add the seal.

**Fix.** In format 6 the last step of `admin rejoin` repeats the finish of each such dataset. It follows the takeover, after which the primary calls their unknown names absent anyway. The mutation is refused for an open dataset, because a writer may have removed and created it since the listing.

**Rejected on paper.** Sealing within the takeover would put a listing of all datasets into a call that has 3 s.

**Cost.** One more listing of the primary's datasets, and a second finish event in each sealed one. If the command is interrupted and the rejoin ends by itself, the seals need its repetition.

**Tests:** `tests/regressions/test_dataset_stays_unsealed_after_rejoin.py` and `RejoinTest.RepeatedFinishLeavesAnOpenDatasetOpen`.
