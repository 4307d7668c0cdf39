# A resumed follower skipped files after a rejoin

**Found by** an independent test of the clients, by a model that wrote none of them (`--resume`), and by a review (`Last-Event-ID`, `--from`).

**Symptom.** A rejoin, a reconciliation or a rollback renumbers a dataset's events. `follow PROPOSAL --resume LOG`, or an `EventSource` that reconnected, then continued after its last number, omitted the files that now had lower ones, and reported no error.

**Cause.** Both kept only the sequence number.

**Fix.** `--resume` loads the event's time from the log too. A feed's event id is `SEQUENCE-TIME`. Both fail if the history has another event there. `--resume` also accepts a single dataset, and Python's `follow` takes the time as `previous_time_unix_ns`; their users had only the bare number.

With `--output-directory`, the downloads record their events' times, so `--from N` compares the last one before N with the site. The checkpoint alone missed a rollback to after the last rename or deletion. Advancing it with every event was rejected: a follower could no longer continue at a replica that is behind.

**Cost.** `--from` with `--output-directory` first walks the directory. A program that parses the `id` field as a number must use `sequence` in the data. A gateway of an earlier version refuses the new ids with 400.

**What remained until 0.6.0.** `follow --from N` without such downloads, `from=N` and a bare `Last-Event-ID` carry only a number. A caller that saw the events before N in the replaced history sends the same request as one that saw them in the current one, and a site that was rolled back has no record that there was another. The only error that covers this case would refuse every N above 1, which is documented use.

Two narrower errors were considered, and not built. Refusing a number only if its event followed a restart of the whole site would pass the test, but refuse every later dataset after the site's first power cut. Recording each rejoin and reconciliation would not cover the test's rollback, and would refuse valid numbers of those datasets for good.

[Followers now resume only from an event id](bug-sequence-number-is-no-position.md), which is that refusal. The check of the downloads is deleted.

**Tests.** `tests/regressions/test_follow_resume_skips_files_after_rejoin.py`, `test_dataset_follower_cannot_resume_safely.py`, and the ids in `tests/interop/test_s3_feed.py`.
