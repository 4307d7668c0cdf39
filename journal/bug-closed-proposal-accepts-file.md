# A closed proposal accepted new files

Found by an independent test that checked recorded histories, by a model that wrote none of the code. A gateway that was paused during the closing stored one afterwards.

**Cause.** For 10 s the shard accepted any file without a draft, since it might have been opened earlier.

**Fix.** A client says how long the file has been open, and the shard refuses one that was opened after the closing took effect. Making the command wait out the 10 s was rejected as slower for everybody. Older clients still get the whole notice.

**Tests.** `tests/regressions/test_closed_proposal_accepts_new_file.py`.
