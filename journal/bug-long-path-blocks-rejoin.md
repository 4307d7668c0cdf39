# A path at the limit blocked `rejoin` permanently

Found by three independent tests, by models that wrote none of the code. A file with 64 components could not be set aside, and the fenced site refuses `rm`.

**Cause.** Every path below `/reconciled` was longer than the file's own.

**Fix.** The last candidate is `/reconciled/TIME-SEQUENCE-CHECKSUM`, with the checksum of the path, because two datasets can share a time and a sequence number.

**Cost.** Only the report names the original path.

**Tests.** `test_long_path_blocks_rejoin.py` and `test_deep_path_of_one_proposal_stops_rejoin.py` in `tests/regressions`.
