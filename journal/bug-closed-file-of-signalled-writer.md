# A file had no name although its creator's close succeeded

**Found by:** the project's own test runs.

**Symptom:** a parent opened a log file, passed it to a child and closed it with success. A signal later ended the child. The file appeared below `.recovered/`, and never under its name.

**Cause:** the parent's close was not the last, and the only writer died while it held the file. The mount cannot tell that from a truncated output; see [signalled writers](saving-open-files.md#signalled-writers).

**Fix:** from format 3 the file gets its name and the mark `incomplete`, as it already did if the parent closed after the child's end. The order of two closes no longer decides the name.

**Cost:** this reverses a documented rule, because "a successful close keeps its name" and "a killed writer's file never appears" cannot both hold here. A program that polls for the name and ignores the mark can read a truncated file, and a repeated job must delete it first.

**Tests:** `tests/regressions/test_closed_file_is_absent_after_its_writer_is_signalled.py` and `WriterHistoryTest`. The cluster test that required `.recovered/` for this case is replaced by `test_killed_sole_writer_marks_the_file_that_its_creator_has_closed`.
