# A dataset that a writer finished at a promoted site stays unsealed (open)

**Found by:** an independent test of recent fixes, by a model that wrote none of them.

**Symptom:** a key that is not an admin key creates and finishes a dataset at a promoted site. During a WAN cut after the rejoin, `get -r` of it and `stat` of an absent name exit with 4 at the replica, instead of 0 and 3.

**Cause:** [such a dataset begins no seal](bug-write-at-promoted-site-hides-lost-files.md), because the lost primary may have had files in it. The rejoin does not add the seal.

**Not fixed, and no change was built.** Undoing the earlier fix would bring back a wrong answer. Left to try: a rejoin that proves the returning site current seals these datasets. Repeating `finish` with an admin key does so for one dataset.

**Test:** `tests/regressions/test_dataset_stays_unsealed_after_rejoin.py`, expected to fail.
