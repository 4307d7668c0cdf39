# A follower with a directory grant downloaded renamed entries again

**Found by:** an independent test of the connectors, by a model that wrote none of the code.

**Symptom:** with `--endpoint`, 15 downloads for 5 files that were renamed twice. With `--config` there were 5.

**Cause:** such a key gets no digest, so the mirror reads a rename's `size` and `is_old_path_readable`. The feed sent neither.

**Fix:** it sends both. The size has the name `renamed_size`, because Python's `Event.size` marks the events that provide a file.

**Test:** `src/s3/feed_format_test.cpp`.
