# A file that the replica had recorded as lost was remote-safe

**Found by:** an independent test of replication, by a model that wrote none of it.

**Symptom:** a replicated file was recorded as lost at the primary while its servers were down, and the roles were switched. The new primary called the file remote-safe, but after its loss the promoted site answered "recorded as lost".

**Cause:** only the site that runs `admin record-lost` marks the file. A peer that has the bytes keeps serving them, and the handover acknowledged every event without an exception.

**Fix:** in format 6 the site also adds the file to its dataset's [list of missing files](bug-removed-dataset-holds-back-others.md), and a handover sends that list before its acknowledgement. As a replica, the site then copies the file from the primary under the same id, which removes the mark and makes the file remote-safe. A rejoin likewise restores a file that the promoted site has recorded as lost. If the peer never had the bytes, the file leaves the list at the first comparison.

**Rejected:** a mark at the peer when it publishes the event of the loss. Nothing would restore the file or clear that mark, so `wait --remote-safe` for its ancestors would fail for good.

**Cost and limits:** a loss that was recorded before format 6 needs [a backfill](bug-loss-before-upgrade-is-remote-safe.md). After a cancelled switch the replica calls the file not remote-safe, as the primary does. If both sites had the file and both have recorded it as lost, the site that did so last keeps an alert once it is the replica, and the next switch waits until the file is purged or written again.

**Tests:** `tests/regressions/test_lost_file_is_remote_safe_after_switch.py`, `ListedLossTest`, and the tests of lost files in `HandoverTest`.
