# A signal just after an io_uring's direct close sets a complete file aside

This describes 0.6.0. [The exact last close](bug-guessed-last-close.md) has replaced that code.

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** a writer opened a file directly into a ring's table, wrote and closed it, and was killed at once. 18 of 40 such files appeared only under `.recovered/`, marked incomplete.

**Cause:** the [fix for io_uring writers](bug-io-uring-writer-publishes-partial-file.md) checks at RELEASE whether a signal has ended the writer. A direct close sends no FLUSH, and does not wait for its RELEASE.

**Why it is not fixed:** if the writer is dead when the mount reads the RELEASE, the requests and `/proc` are the same as after a kill before the close. Undoing the fix would publish every such writer's partial file as complete. Publishing it marked, as after `munmap`, would give every such partial file the immutable name that its retake needs.

**Test:** `test_signal_after_direct_close_withholds_complete_file` in `tests/regressions/test_io_uring_close_detection_errors.py` stops the mount during the close, and failed in 0.6.0.
