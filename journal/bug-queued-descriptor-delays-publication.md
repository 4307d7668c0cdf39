# An unrelated queued descriptor makes a close return before the publication (open)

**Found by:** an independent test of the mount's search of socket peers, by a model that wrote none of it.

**Symptom:** a process sends any descriptor to a busy worker, and then writes files. 28 of 30 were absent at another host just after their `close`. An error of the publication would reach no call.

**Cause:** the mount takes any queued descriptor for one of this file, so the close is not the last.

**Left to try:** ignore descriptors that were queued before the file was created. No attempt was made yet. The search stays, because without it a partial file is published as complete.

**Tests:** `tests/regressions/test_unrelated_queued_descriptor_delays_publication.py`, expected to fail.
