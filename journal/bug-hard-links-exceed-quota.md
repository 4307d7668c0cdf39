# Hard links exceeded a proposal's quota without a bound

Found by an independent test of the two sites, by a model that wrote none of the code. At a full quota, 20 staged links succeeded, and North stored each as a file after the finish.

**Cause.** Only a new file was checked against the quota.

**Fix.** In format 3, a hard link is refused like a new staged file.

**Cost.** None.

**Tests.** `tests/regressions/test_hard_links_exceed_proposal_quota.py`.
