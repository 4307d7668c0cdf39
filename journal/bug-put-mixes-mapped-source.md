# `put` published a mix of versions of a mapped file

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. Another process was changing the source through `mmap`.

**Cause.** A store to a dirty page changes neither size nor time.

**Fix.** Unless a momentary read lease shows that nobody has the file open for writing, it is read twice and the checksums of its blocks are compared. That left a writer that maps the file later to the modification time, and a later independent test showed two holes: tmpfs changes no time for such a writer, and a writer can restore the time. Any source is now read twice if its change time has moved.

Reading every source in memory twice [halved the rate](cost-of-fixes.md). From 32 MiB on, `put` now proves instead that the file had no writer. It starts an inotify watch for `IN_CLOSE_WRITE` and then tests the lease; at the end it tests the lease and then the watch. A writer in between either still has its descriptor or mapping, which refuses the lease, or has released the last one, which queued the event first. If any step fails, the file is read twice. So is a file without a name, because the kernel does not count a memfd's creator as a writer. As on a disk, a device that writes to pages which it pinned through a mapping that has since ended is not seen.

**Rejected.** Keeping the lease would block the writer's `open` for up to 45 s. Failing on a new change time would refuse a source that was only renamed or linked.

**Cost.** A second read of a file that has a writer, belongs to another user, lies on a file system without leases, or is small and in memory. Four threads share that of a large file. One more checksum of every source.

**Tests.** `tests/regressions/test_put_publishes_mix_of_memory_mapped_source.py`, `test_put_publishes_mix_of_source_opened_later.py`, and `MemoryFileTest` in `src/cli/local_file_test.cpp`.
