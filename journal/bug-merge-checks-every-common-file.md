# A merge made WAN round trips for every common file

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** 300 lost files kept a dataset of 150,000 refused for 168 s.

**Cause:** to find the common files that the primary cannot read, the merge opened each at both sites and asked for its health.

**Fix:** it does so only if the primary's shard has a damaged segment, more than m of its servers are down, or the dataset has files without bytes. Otherwise it checks the files that either history records as lost.

**Cost:** the primary's later events are read once, 256 in a request. One damaged segment in the shard restores the former rate. Datasets are still merged one at a time.

**Test:** `RejoinTest.MergeAsksAHealthyPrimaryAboutNoCommonFile`, in virtual time.
