# A close ended record locks before its file was published

**Found by:** an independent test of the mount's own locks, by a model that wrote none of it.

**Symptom:** a consumer that waits in `lockf` for the writer, and then looks the file up on another host, found 0 of 15 files.

**Cause:** since the mount [keeps locks itself](bug-staged-versions-split-locks-and-readers.md), it ended them when FLUSH arrived. The kernel had ended them after the reply.

**Fix:** they end after the save or publication, just before the reply, also if that is an error.

**Cost:** a waiter also waits for the holder's commit, as in 0.3.0.

**Tests:** `tests/regressions/test_record_lock_ends_before_publication.py`.
