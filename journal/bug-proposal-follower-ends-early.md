# A proposal follower missed events after a finish

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. A restore and a deletion in a finished dataset were never applied, and the exit status was 0.

**Cause.** A finished dataset was not polled again. Neither was a finished proposal, although it can gain and lose datasets.

**Fix.** The proposal is polled until all datasets have ended, and then each of them once more. Changes to a finished dataset are therefore applied only at the end.

**Cost.** One more request for each dataset.

**Tests.** `tests/regressions/test_follow_proposal_misses_events_after_finish.py` and `tests/cluster/test_cli_downloads.py`.
