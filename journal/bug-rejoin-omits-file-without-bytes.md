# A rejoin did not return a file that North had without bytes

**Found by:** an independent test of the replication past unreadable files, by a model that wrote none of it.

**Symptom:** North published an unreadable file without bytes. The user put it again during a cut, and North was promoted. `rejoin` exited with 0, and the new primary called the file lost, although the old one could read it.

**Cause:** a rejoin merges only datasets whose events differ, and a repeated write adds no event.

**Fix:** a dataset is also merged if the promoted site lacks the bytes of a file that the fenced site has the event of.

**Tests:** `tests/regressions/test_rejoin_omits_file_published_without_bytes.py`.
