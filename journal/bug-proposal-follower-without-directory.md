# A proposal follower printed files that it did not download

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. The dataset's local directory had been moved away.

**Cause.** A missing directory was taken for one whose removal an earlier run had applied.

**Fix.** The parent's mirror says whether that is so. Otherwise a missing directory is an error, and the next run makes it again.

**Tests.** `tests/regressions/test_follow_proposal_prints_events_that_it_does_not_apply.py`.
