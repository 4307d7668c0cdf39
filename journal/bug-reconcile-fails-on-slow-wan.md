# `admin reconcile` failed on a WAN of 200 kB/s

**Found by:** an earlier report that had no test; a model then reproduced it.

**Symptom:** the command stalled, or failed with "chunk does not exist". The dataset stayed diverged, and both sites kept their files.

**Cause:** North writes coded rows to the primary's chunk servers. A full row of 1.25 to 3.5 MiB then takes 6 s or more to arrive, and the leader seals a segment after 5 s without a commit. The append also timed out after 5 s, and its repetition shared the link with it.

**Failed attempt:** only an append timeout that grows with the bytes on the wire. In the simulator the segments were still sealed before their first row.

**Fix:** a client that writes to the peer site sends `ExtendSegment` with a length of 0 each second while a segment has uncommitted rows, and the leader counts that as activity. Such a client repeats an append only if a call fails, or if half of the chunks have acknowledged it and the others are late. Smaller rows would need neither change, but multiply the extents of every merged file, also on a fast WAN.

**Cost:** a merge notices a silent majority of a segment's servers by its connection probes, in 3 to 17 s instead of at most 5 s. A row must still cross the link within the 60 s of a call. A primary before 0.6.0 ignores the keepalive.

**Tests:** `tests/regressions/test_reconcile_fails_on_slow_wan.py`, and `SegmentAllocatorTest.KeepalivesDeferTheSealUntilTheMaximumAge`.
