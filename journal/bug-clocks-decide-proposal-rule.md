# The clocks decided a proposal rule that both sites had changed

**Found by:** a review of [the first fix](bug-rollback-reopens-proposal.md).

**Symptom:** one site closed a proposal, and the other changed its quota while they were apart. If the second change had the later time, the proposal was open at both sites afterwards.

**Cause:** a time does not tell a later change from a concurrent one.

**Fix:** a rule lists the times of its last eight versions. One that is not in the other's list is concurrent, and both sites then compute the same successor: closed if either is, with the lower quota. A counter for each site was rejected, because a rolled-back site repeats its counts.

**Cost:** up to 68 bytes for each rule. A quota that one site has raised during the separation must be raised again if the other site has changed the rule too. The clocks still decide against a site of 0.6.0, and after eight changes at one site.

**Tests:** `ProposalMerge.ConcurrentChangesKeepBothRestrictionsWhateverTheClocks` and `ManyChangesReplaceAVersionThatTheirHistoryHasDropped`.
