# After a rejoin, files were remote-safe that the new replica had just discarded

Found by an independent test of the two sites, by a model that wrote none of the code. The WAN failed when `rejoin` returned, and a second promotion lacked files or their ancestors.

**Cause.** The new primary kept the acknowledgements of an earlier term for the discarded datasets, and got new ones for the datasets below them.

**Fix.** The peer takes over only when the discarded datasets have their common events again. Until then the replica pulls those from the promoted peer, which accepts writes and calls nothing remote-safe. Withdrawing the acknowledgements of all descendants was rejected, because the whole volume would count as backlog.

**Cost.** `rejoin` takes as long as replaying those events. `reconcile` of a directory of datasets still has such a window: the files below it stay remote-safe and readable by path, but are not listed from above until it has replicated again.

**Tests.** `test_remote_safe_files_missing_after_rejoin.py` in `tests/regressions`, and `SiteHistoryTest.RejoinEndsOnlyWhenTheCommonFilesAndTheirAncestorsAreBack`.
