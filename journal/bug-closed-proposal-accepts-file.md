# A closed proposal accepted new files

Found by an independent test that checked recorded histories, by a model that wrote none of the code. A gateway that was paused during the closing stored one afterwards.

**Cause.** For 10 s the shard accepted any file without a draft, since it might have been opened earlier.

**Fix.** A client says how long the file has been open, and the shard refuses one that was opened after the closing took effect. Making the command wait out the 10 s was rejected as slower for everybody.

Clients of formats 1 and 2 do not send that duration, and at first kept the whole notice. They now have 5 failure timeouts to create the drafts of their open files, and the command waits that long.

**Cost.** `admin proposal close` takes 1 s longer. If such a client is paused during a closing, its open files without a draft fail with an error. The duration is the client's claim, so a program that lies about it still has 10 s; it could as well have created drafts before.

**Tests.** `tests/regressions/test_closed_proposal_accepts_new_file.py`; `QuotaTest.ClosedProposalRefusesAFileWithoutAnOpenDurationOnceTheCommandHasReturned`, which imitates the requests of an older client.
