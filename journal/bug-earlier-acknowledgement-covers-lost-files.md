# An earlier acknowledgement made unlisted lost files remote-safe

**Found by:** reading the code, during the fix for [lost files beyond the first 4,096](bug-unlisted-lost-file-is-remote-safe.md).

**Symptom:** after a switch, North recorded 4,097 files of a dataset as lost. At the switch back, the peer still had the acknowledgement of the last one, which makes it remote-safe until the first comparison. A WAN cut can delay that comparison.

**Cause:** the handover acknowledges only the events before the first unlisted file, but a lower acknowledgement had no effect at a replica.

**Fix:** in format 6, an acknowledgement with a full list replaces a higher one at a site that is not the primary yet. The first comparison would make the same change.

**Cost:** the dataset's later files are not remote-safe until all missing files fit into the list.

**Test:** `HandoverTest.EarlierAcknowledgementOfUnlistedLostFileIsWithdrawn`. The bug was reproduced only in the simulation.
