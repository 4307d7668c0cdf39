# `put` published a mix of versions of a mapped file

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. Another process was changing the source through `mmap`.

**Cause.** A store to a dirty page changes neither size nor time.

**Fix.** Unless a momentary read lease shows that nobody has the file open for writing, it is read twice and the checksums of its blocks are compared. That left a writer that maps the file later to the modification time, and a later independent test showed two holes: tmpfs changes no time for such a writer, and a writer can restore the time. A source in memory is now always read twice, and any other if its change time has moved.

**Rejected.** Keeping the lease would block the writer's `open` for up to 45 s. Failing on a new change time would refuse a source that was only renamed or linked.

**Cost.** A second read of a file that has a writer, belongs to another user, or lies in memory or on a file system without leases. One more checksum of every source.

**Tests.** `tests/regressions/test_put_publishes_mix_of_memory_mapped_source.py`, `test_put_publishes_mix_of_source_opened_later.py`.
