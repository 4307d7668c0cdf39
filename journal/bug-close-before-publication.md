# A successful close can precede a failed publication

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a program closes a file of which it still has a mapping, and `close` returns 0. Another host has closed the same name, so the publication after `munmap` fails, and the name keeps the other host's bytes. No call returns an error. The same follows whenever the search for other holders cannot decide.

**Cause:** a close that may not be the last saves only a draft. The last reference then ends in a RELEASE, whose result the kernel discards.

**Not fixed.** `munmap` cannot report an error, and the file cannot be published while a mapping may change it. Left to try: reserve the name at the shard with every close that saves a draft. The conflict would then fail that close or the other host's. It needs a new record with a lease, and was not built.

**Tests:** `tests/regressions/test_close_beside_mapping_hides_name_conflict.py`, expected to fail.
