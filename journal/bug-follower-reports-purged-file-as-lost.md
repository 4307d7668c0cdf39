# A follower at North reported a purged file as lost

**Found by:** an independent test of the core, by a model that wrote none of it.

**Symptom:** `follow --output-directory` at North exited with 1 and reported lost bytes for a file that was purged during a WAN cut.

**Cause:** North [skips the bytes of purged files](bug-north-fills-with-purged-files.md) in a large backlog. Until the purge event arrives, its shard cannot tell such a file from a lost one.

**Fix:** before it reports a file that has no bytes at the site, the follower waits until the file is purged or North has the primary's events of the dataset. Withdrawing the exit status at the purge event was rejected: the message would still be wrong, and a purge can follow the finish, at which the follower ends.

**Cost:** a follower at North pauses at a file that is really lost until the dataset's backlog has replicated. Unless North has the record of the loss, it also waits through a WAN cut, until the cut ends or North is promoted; `get -r` does not wait. The wait ends if the primary is reachable and no event arrives for 60 s.

**First attempt:** the wait ended when the primary was unreachable. A second independent test cut the WAN between the file's event and its purge, and got the false report again.

**Second attempt:** it waited through every cut. A third independent test showed it blocked at a file whose `record-lost` North already had. The follower now searches North's events for that record.

**Tests:** `test_follower_blocks_at_recorded_loss_during_wan_cut` and `tests/regressions/test_follower_at_north_fails_at_skipped_purged_file.py`.
