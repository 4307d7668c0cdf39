# A lost file blocked a switch to a site of format 2 or 3

**Found by:** an independent test of replication, by a model that wrote none of it.

**Symptom:** `admin switch-roles` did not end, said that the peer had not answered, and both sites refused writes. A regression of [the listing of lost files](bug-lost-file-is-remote-safe-after-switch.md).

**Cause:** the list of missing files needs format 4 at the peer, and the handover repeated that transient error.

**Fix:** the switch is refused before writes stop, with an error that names the dataset and the format. A rejoin fails with the same error.

**Rejected:** omitting the list. The peer would call the file remote-safe, and the new replica's comparison would meet the same error.

**Cost:** the peer must be upgraded first.

**Test:** `HandoverTest.LostFileNeedsFormat4AtPeer` tests the check only, because CI has no program of format 2. The switch was run by hand against that program; the rejoin was not.
