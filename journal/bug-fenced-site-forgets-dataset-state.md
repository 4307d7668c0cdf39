# A fenced site calls a merged, aborted dataset open or removed

**Found by:** an independent test of the site runbooks, by a model that wrote none of the code.

**Symptom:** after an interrupted rejoin and the loss of the promoted site, `stat` calls a merged dataset `open`, the manifest calls it `removed`, and `get -r --replicated-prefix` counts no aborted dataset. The files are readable. Seen once besides, and without a test: `follow` of a finished dataset blocked, and `ls -r --deleted /` was empty with exit status 0.

**Cause:** `discard_history` keeps only the dataset id of the discarded history. `make_discarded_record` therefore has no state, and the empty record that replaces the history has `REMOVED`.

**Fix:** in format 7 the record keeps `discarded_state`. `GetDiscardedState` returns it to admin keys at the fenced site.

**Rejected:** returning it from `ReadEvents`. A follower would take the finished dataset without events for an empty one, and exit with 0.

**Test:** `tests/regressions/test_fenced_site_forgets_state_of_merged_dataset.py`.
