# A mirror on a mount added an event for each batch

**Found by:** an independent test of [the fix that caused it](bug-mirror-refuses-current-history.md), by a model that wrote none of it.

**Symptom:** mirroring 100 files of a live dataset into the root of an existing dataset on a mount added 101 events to its proposal, and none before that fix. An output directory that the follower creates is not affected in that run.

**Cause:** `record_applied_prefix` sets an extended attribute of the output directory after each batch, and a change of a dataset's root is an event of its proposal.

**Fix:** [Followers now resume only from an event id](bug-sequence-number-is-no-position.md), so the attribute is not written.

**Test:** `tests/regressions/test_mirror_on_mount_adds_event_for_each_batch.py`.
