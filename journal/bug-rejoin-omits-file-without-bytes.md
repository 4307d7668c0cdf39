# A rejoin did not return a file that North had without bytes

**Found by:** an independent test of the replication past unreadable files, by a model that wrote none of it.

**Symptom:** North published an unreadable file without bytes. The user put it again during a cut, and North was promoted. `rejoin` exited with 0, and the new primary called the file lost, although the old one could read it.

**Cause:** a rejoin merges only datasets whose events differ, and a repeated write adds no event.

**Fix:** a dataset is also merged if the promoted site lacks the bytes of a file that the fenced site has the event of.

**A gap of that fix,** which an independent test by another model also showed with devices that were absent for a while: the bytes went below `/reconciled`, and the file's own path stayed unreadable. The merge now supplies them in place, as a replica does, for each file in `missing_file_ids`. Other unreadable files are still set aside.

**Tests:** `tests/regressions/test_rejoin_omits_file_published_without_bytes.py`.
