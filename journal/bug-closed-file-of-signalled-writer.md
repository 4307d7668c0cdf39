# A file has no name although its creator's close succeeded

**Found by:** the project's own test runs.

**Symptom:** a parent opens a log file, passes it to a child and closes it with success. A signal later ends the child. The file appears below `.recovered/`, and never under its name.

**Cause:** the parent's close was not the last, and the only writer died while it held the file. The mount cannot tell that from a truncated output; see [signalled writers](saving-open-files.md#signalled-writers).

**Not fixed.** Left to try: publish such a file under its name with the `incomplete` mark. A program that polls for the name and ignores the mark would then read a truncated file, and a repeated job could not use the name. It was not built.

**Tests:** `tests/regressions/test_closed_file_is_absent_after_its_writer_is_signalled.py`, expected to fail.
