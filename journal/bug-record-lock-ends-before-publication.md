# A close ends record locks before its file is published (open)

**Found by:** an independent test of the mount's own locks, by a model that wrote none of it.

**Symptom:** a consumer that waits in `lockf` for the writer, and then looks the file up on another host, found 0 of 15 files.

**Cause:** the mount ends the locks when FLUSH arrives. The kernel ended them after the reply.

**Left to try:** end them with the reply. No attempt was made yet.

**Tests:** `tests/regressions/test_record_lock_ends_before_publication.py`, expected to fail.
