# `admin rejoin` returned before the new replica had compared its shards

**Found by** a review of the rejoin, by a model.

**Symptom.** The WAN is cut just after the command returns. The new replica refuses all reads, and, if it is promoted, serves the earlier bytes of a name that the other site has bound again.

**Cause.** Only the first comparison after the takeover tells the replica which names to refuse, and the command did not wait for it.

**Fix.** The command returns once every shard is compared. A cut before that leaves it unfinished.

**Test.** `SiteHistoryTest.SiteThatIsPromotedJustAfterItsRejoinServesNoEarlierBytesOfAReusedName`.
