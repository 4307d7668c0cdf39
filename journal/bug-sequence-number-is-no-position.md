# A follower resumed from a bare sequence number

**Symptom:** after a rollback, a reconciliation or a rejoin, `follow --from N` [omitted files](bug-resumed-follower-skips-files.md) and exited with 0. So did the feed, Python and the C library.

**Cause:** a replaced history gives the same numbers to other events. A mirror guessed the history from its downloads, which [refused valid numbers](bug-mirror-refuses-current-history.md), and the correction of that [added an event for each batch](bug-mirror-on-mount-adds-event-for-each-batch.md).

**Fix:** every interface resumes from an event id, `SEQUENCE-TIME`, and the shard checks that event with each read. A bare number above 1 needs `--any-history`. The guess is deleted.

| Choice | Reason |
|---|---|
| Refuse at the interfaces, not in `ReadEvents` | Replication and fsck read by number |
| The gateway exempts the command line | It checks its own options, its mirror resumes from a verified checkpoint, and version 0.6.0 must keep working |
| A `trimmed` event has the id `SEQUENCE-0` | Its time differs between the sites |
| `paldera_get_event_id()` instead of a field | The caller allocates `paldera_event`, so its size is fixed |
| A follower keeps its expected event while it reads earlier ones | A mirror starts at its checkpoint, and a lagging replica accepts an event that it lacks |

**Tests:** `tests/regressions/test_follow_from_skips_files_of_replaced_history.py`, `test_follow_is_live_and_resumable`, `test_follower_resumes_only_from_an_event_id` and `tests/interop/test_s3_feed.py`.
