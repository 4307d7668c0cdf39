# A nearly full site does not catch up after a rejoin

**Found by:** an independent test of the last fixes, by a model that wrote none of the code.

**Symptom:** a primary of 59 MB got a file of 32 MB in a new dataset during a WAN cut. After the rejoin, that dataset is held back with "capacity tier is full". Version 0.5.0 catches up.

**Cause:** the site [retains its merged history](bug-rejoin-releases-history-without-common-events.md) until the first event is published, and that event's file needs the history's space.

**Fix (format 6):** the replica releases a history without common events before it fetches the dataset's first event. The loss does not return: only a fenced site reads such a history, a promotion restores only common events, and the shard applies the release only as a replica.

**Failed attempt:** releasing only after an attempt had failed with `kFull`. That attempt first stalls for over 30 s, and the test timed out.

**Cost:** one mutation for each attempt at a dataset that has a record and no events.

**Open:** the space returns at the shard leader's next collection, which runs once a minute from the start of its leadership. A shorter period was not tried.

**Tests:** `tests/regressions/test_full_site_never_catches_up_after_rejoin.py`, whose scenario takes about 65 s. The original timeout of 80 s was met in 11 of 11 runs, but a change of the leader would exceed it, so that test is an intermittent known issue. A second one requires the catch-up within 140 s, two collection periods; a review rejected its first limit of 400 s.
