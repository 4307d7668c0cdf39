# A device that is rolled back by a moment counts as protection

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a flash device returns to its contents from just before a close. `stat` reports the full margin for the file, although one of its cells is gone. Reads return the right bytes. A read, the drain or scrub finds the cell later.

**Cause:** a server detects a rollback by rereading one recently written block at each health check. A rollback escapes that if it spares the previous check's block and another write precedes the next check. By the code, repair also does not compare rows that were committed after it began with their recorded checksums; no test shows that.

**Not fixed.** A periodic check always leaves an interval. Left to try: reread every range that was written since the last check, which doubles the flash traffic; and load a segment's extents again before a repair commits. Neither was built.

**Tests:** `tests/regressions/test_briefly_rolled_back_device_counts_as_protection.py`, expected to fail.
