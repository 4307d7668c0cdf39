# A timed-out `unlink` deletes a later version of a staged file (open)

**Found by:** an independent test of histories, by a model that wrote none of the code.

**Symptom:** a mount with `operation_timeout = "2s"` loses its outgoing packets, and `unlink` fails. Another host rewrites the file in place. When the network heals, the file vanishes. It showed in 2 of 2 runs in which one reply still reached the mount after the request, and in 1 of 13 others. The default timeout was not tried.

**Cause:** the mount's [guard](bug-late-mutations.md) has the staged id and no version. A connection is reset only if it was silent throughout the call, so one late reply keeps the request in the send queue.

**Left to try:** look the version up before a deletion or a rename, and repeat on a mismatch, as [the client library does](bug-late-deletion-of-open-staged-file.md). No attempt was made yet.

**Tests:** `tests/regressions/test_timed_out_unlink_deletes_rewritten_staged_file.py`, expected to fail.
