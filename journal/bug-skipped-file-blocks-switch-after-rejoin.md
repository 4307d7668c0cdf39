# A skipped file blocked every switch to a site that had been promoted

**Found by:** an independent test of recent fixes, by a model that wrote none of them.

**Symptom:** North publishes a lost file without its bytes, and is promoted before the `lost` event arrives. After the rejoin and the switch back, each switch to North timed out with "has unreplicated events", although the backlog was empty.

**Cause:** [an earlier fix](bug-rollback-makes-skipped-file-remote-safe.md) lists such a file in `missing_file_ids` until that event, and a switch waits for an empty list. The rejoin discards the event, and the former primary then publishes the file without bytes too. By the code, a skipped purged file and an unreadable file that was [deferred](bug-removed-dataset-holds-back-others.md) did the same.

**Fix:** in format 5, each comparison of a dataset removes the ids of the files that the primary has published without bytes. The replica's server uses `record_lost_file` for it, which appends no event at a replica. A file that the primary has only recorded as lost stays listed, because a rollback can undo that.

**Rejected on paper:** clearing the list at the promotion or the rejoin. The rejoin needs it to find the bytes that only the former primary has, and that site may keep them. Ignoring the ids in the switch alone would leave the dataset in the backlog, with an alert, for good.

**Cost:** one or two calls across the WAN for each listed file in a comparison, 64 at a time.

**Test:** `tests/regressions/test_skipped_file_blocks_switch_after_rejoin.py`.
