# A new feed called an open dataset removed

Found by an independent test of the core, by a model that wrote none of it. While a slow follower was connected to a gateway, a dataset was removed and made again. For up to 2 s, a new feed ended at once with `removed`, so its follower missed the new files.

**Cause.** The followers of a gateway share one tail, whose long poll ends at an event of the dataset. The `mkdir` is an event of the parent, so the tail kept the old state.

**Fix.** A new follower gets a new tail if the shared one has an end that its own read of the dataset does not show.

**Cost.** One more request at the shard until the old followers have ended.

**Test.** `tests/regressions/test_feed_calls_recreated_dataset_removed.py`.
