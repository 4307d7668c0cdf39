# Lost files beyond the first 4,096 were remote-safe after a switch

**Found by:** an independent test of replication, by a model that wrote none of it.

**Symptom:** 4,200 replicated files of a dataset were recorded as lost. After a switch and a WAN cut, 104 were remote-safe, and the last was unreadable after a promotion.

**Cause:** the handover acknowledges the last event, so that the peer compares the digest. The list of missing files ends before `first_unlisted_file_id`.

**Fix:** the handover acknowledges only the events before that file, and reads the peer's event to compare the last digest.

**Failed attempts:** rewinding the acknowledgement afterwards, which a replica refuses. A simulator test with 4,097 lost files and no WAN cut passed without the fix.

**Cost:** the dataset's later files are not remote-safe until all missing files fit into the list.

**Missed at first:** [an earlier acknowledgement at the peer](bug-earlier-acknowledgement-covers-lost-files.md).

**Test:** `HandoverTest.UnlistedLostFileIsNotAcknowledged`.
