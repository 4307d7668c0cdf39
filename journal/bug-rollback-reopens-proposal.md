# A rollback or a rejoin reopened a closed proposal and removed its quota

Found by an independent test of the two sites, by a model that wrote none of the code.

**Cause.** Rules had no version. A replica overwrote its own with those of a rolled-back primary, and those of a rejoining site were dropped.

**Fix.** Each change gives its rule a later time, a removed rule leaves a record, and each site takes the later version from its peer. A counter for each bucket was rejected, because concurrent changes of two proposals would lose one.

**Cost.** Format 3 at both sites. Rules from before it have no time, and the primary's count. If both sites change one rule while they are apart, their clocks decide. Each of the 64 buckets remembers 128 removals.

**Tests.** `tests/regressions/test_rollback_reopens_closed_proposal.py`, and `ProposalMerge.*`.

The clocks [no longer decide](bug-clocks-decide-proposal-rule.md) between concurrent changes.
