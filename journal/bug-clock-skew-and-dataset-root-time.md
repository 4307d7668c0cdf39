# Clock skew overrides the time of a dataset's root

**Found by:** a review of the code and the journal, by a model.

**Symptom:** the leader of a dataset's shard is ahead of its parent's. A modification time that is set on the dataset's root, within that skew after a close in it, is accepted and then not returned.

**Cause:** the explicit time is in the parent's shard, and the time of the last change in the dataset's own. The [later of the two by wall clock](mount-attributes.md#directory-times) applies. Trimming also compares wall times, so a leader whose clock is ahead ends a removed dataset's history early. That removes only the events of purged files, and no test shows it.

**Not fixed.** Left to try: store the dataset's sequence number with the explicit time, and compare that. It changes the format, and was not built.

**Tests:** `tests/regressions/test_clock_skew_overrides_time_of_dataset_root.py`, expected to fail.
