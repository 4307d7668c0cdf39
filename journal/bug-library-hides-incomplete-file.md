# The C library presented a partial file as a complete one

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** a follower got `PALDERA_EVENT_FILE` and `PALDERA_OK` for half of a killed writer's file, and no function reported the mark.

**Cause:** the library merged recovered files with closed ones, and dropped `Entry.is_incomplete`.

**Fix:** the event `PALDERA_EVENT_INCOMPLETE_FILE`, and a query for each kind of reader. A restore's event has no mark, so the library reads the event that created the file. An existing follower now skips such a file. Refusing the open was rejected: every other interface reads the file and shows a mark, and recovery needs its bytes.

**Cost:** one more request for each restored file that is followed.

**Tests:** `tests/regressions/test_library_hides_incomplete_file.py`.
