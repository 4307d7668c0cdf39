# A killed writer's truncated file passed as complete, and a complete file lost its name

The first was a known result of letting the outputs of process pools keep their names. An independent test of the mount, by a model that wrote none of the code, showed it for a writer with a mapping too. It also showed that a signal after `munmap` sent a complete file to `.recovered/`.

**Cause.** There were two outcomes for three states. A killed child and a terminated worker of a pool send the same requests, and so do a writer that is killed with a clean mapping and one that is killed just after `munmap`.

**Fix.** `WriterHistory` has a third outcome: the file gets its name and the mark `incomplete`. It applies to any killed process that has written or resized the file, to one that could map it if pages were written back, and to any killed holder of a file that nobody wrote. In format 3 the close is then a recovery event with the file's own path, which older replicas know. `get`, `verify`, manifests and S3 show the mark.

The watch of a mapping ends at a RELEASE that finds the process running without it. A creator with only a mapping loses the name only if pages are written back after it has released its memory, because `munmap` waits for its write-back. A close that sends the file to `.recovered/` now fails with `EIO`.

**Cost.** The complete output of a pool is marked unless the pool is joined.

**Not covered.** Before format 3 such a file is published unmarked, with a log line. A process that has inherited a mapping but no descriptor sends no request when it is killed, [and is polled](bug-killed-child-with-inherited-mapping.md).

**Tests.** `WriterHistoryTest`, `test_truncated_output_of_a_killed_child_is_marked_at_both_sites`, `tests/regressions/test_killed_mmap_writer_is_published_as_complete.py` and `test_signal_after_munmap_withholds_complete_file.py`.
