# Clock skew overrides the time of a dataset's root

**Found by:** a review of the code and the journal, by a model.

**Symptom:** the leader of a dataset's shard is ahead of its parent's. A modification time that is set on the dataset's root, within that skew after a close in it, was accepted and then not returned. A leader whose clock was ahead also trimmed a removed dataset's history early.

**Cause:** the explicit time is in the parent's shard, and the time of the last change in the dataset's own. The [later of the two](mount-attributes.md#directory-times) applies, and they came from two clocks. Trimming compared wall times.

**Fix:** in format 4 the parent's leader asks the dataset's leader for its time, and the event records that as the moment of the change. Trimming uses the shard clock, as retention does; a dataset without an event since format 3 has no such time, and keeps the wall clock.

**Rejected:** recording the time of the dataset's last change. A mount advances its cached copy of that time with the results of its own mutations, which can be slightly later.

**Cost:** setting the time of an entry in a directory of datasets takes one more call, and needs the shard of that entry's dataset.

**Tests:** `tests/regressions/test_clock_skew_overrides_time_of_dataset_root.py` and `TrimmingTest.WallClockThatJumpsAheadTrimsNoHistory`. The other tests of trimming stepped the wall clock, and now wait for a short `history_retention`.
