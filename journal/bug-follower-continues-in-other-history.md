# Followers skipped files, and `wait` succeeded for a file that was gone

Found by independent tests of the two sites and of the S3 gateway, by models that wrote none of the code. Across a rejoin or a rollback, `follow`, the feed and the Python client missed files and ended normally, and `wait --remote-safe` exited with 0.

**Cause.** They kept a position as a sequence number alone.

**Fix.** `ReadEvents` returns the number and time of the last event that it passed, and takes them back as `expected_event`. It answers `kConflict` for another time. A replica that lacks the event waits, and a follower fails if the dataset ends before it. The feed has the parameters `expected-sequence` and `expected-time-ns`.

**Cost.** Such followers and waits fail and must be restarted. A poll reads one more key. `follow --from` and `Last-Event-ID` cannot be checked, and servers of earlier versions ignore the field.

**Tests.** `test_follow_skips_files_after_rejoin.py`, `test_followers_skip_files_after_rejoin.py`, `test_wait_succeeds_for_file_lost_in_rollback.py`, `test_wait_succeeds_for_file_set_aside_by_rejoin.py` in `tests/regressions`.
