# A nearly full site does not catch up after a rejoin (open)

**Found by:** an independent test of the last fixes, by a model that wrote none of the code.

**Symptom:** a primary of 59 MB got a file of 32 MB in a new dataset during a WAN cut. After the rejoin, that dataset is held back with "capacity tier is full". Version 0.5.0 catches up.

**Cause:** the site [retains its merged history](bug-rejoin-releases-history-without-common-events.md) until the first event is published, and that event's file needs the history's space.

**Not fixed, and no change was built.** The retention stays, because its absence lost a file. Left to try: retire histories without common events when the site becomes the replica, since only a fenced site reads them.

**Test:** `tests/regressions/test_full_site_never_catches_up_after_rejoin.py`, expected to fail.
