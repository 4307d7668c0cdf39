# A timed-out `unlink` deleted a later version of a staged file

**Found by:** an independent test of histories, by a model that wrote none of the code.

**Symptom:** a mount with `operation_timeout = "2s"` lost its outgoing packets, and `unlink` failed. Another host rewrote the file in place. When the network healed, the file vanished. It showed in 2 of 2 runs in which one reply still reached the mount after the request, and in 1 of 13 others.

**Cause:** the client library left out [its guard](bug-late-mutations.md) for every path for which the caller had an expected entry, and the mount's entries have the staged id and no version. A connection is reset only if it was silent throughout the call, so one late reply kept the request in the send queue. Both names of a rename, and a repeated create that truncates an existing file, had the same fault.

**Fix:** an expected entry without a version no longer counts as a guard. The library looks the version up, adds its own entry, and repeats on a mismatch. Sending the version of the mount's node was rejected: it is outdated whenever the file is being written, and a mismatch in a sticky directory would be `ESTALE`.

**Cost:** one more lookup for each staged name that the mount removes, renames or replaces. Such a call [can time out](bug-late-deletion-of-open-staged-file.md) while the file is synced without pause. Mounts of earlier versions keep the fault.

**Tests:** `tests/regressions/test_timed_out_unlink_deletes_rewritten_staged_file.py`.
