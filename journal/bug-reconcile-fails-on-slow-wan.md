# `admin reconcile` fails on a WAN of 200 kB/s (open)

**Found by:** an earlier report that had no test; a model then reproduced it.

**Symptom:** the command stalls, or fails with "chunk does not exist". The dataset stays diverged, and both sites keep their files.

**Cause:** North writes coded rows to the primary's chunk servers. A full row of 1.25 to 3.5 MiB then takes 6 s or more to arrive, and the leader seals a segment after a few seconds without a commit. The append also times out after 5 s, and its repetition shares the link with it.

**Failed attempt:** an append timeout that grows with the bytes on the wire. In the simulator the segments were still sealed before their first row.

**Left to try:** a request that keeps a segment open while an append is in flight, together with that timeout. Smaller rows would need neither, but multiply the extents of every merged file, also on a fast WAN.

**Test:** `tests/regressions/test_reconcile_fails_on_slow_wan.py`, expected to fail intermittently.
