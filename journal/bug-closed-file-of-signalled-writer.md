# A file has no name although its creator's close succeeded

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

**Found by:** the project's own test runs.

**Symptom:** a parent opened a log file, passed it to a child and closed it with success. A signal later ended the child. The file appeared below `.recovered/`, and never under its name.

**Cause:** the parent's close was not the last, and the only writer died while it held the file. The mount cannot tell that from a truncated output; see [signalled writers](saving-open-files.md#signalled-writers).

**An attempt that was undone:** the file got its name and the mark `incomplete`, as it does if the parent closes after the child's end. That worked, but a review by a model that wrote none of it showed the result to be worse. A truncated file took an immutable name, was read without an error by programs that ignore the mark, and blocked the repeated job. It also broke the documented rule that such a name never appears.

"A successful close keeps its name" and "a killed writer's file never appears" cannot both hold here. The second is kept: a close that is not the last promises only a draft, and the bytes are below `.recovered/`.

**Tests:** `tests/regressions/test_closed_file_is_absent_after_its_writer_is_signalled.py`, which failed in 0.6.0, and `test_killed_sole_writer_publishes_nothing_after_the_creator_has_closed`.
