# `put` published a mix of versions of a mapped file

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. Another process was changing the source through `mmap`.

**Cause.** A store to a dirty page changes neither size nor time.

**Fix.** Unless a momentary read lease shows that nobody has the file open for writing, it is read twice and the checksums of its blocks are compared. A writer that maps the file later is caught only by the modification time.

**Cost.** A second read of a file that has a writer, belongs to another user or lies on a file system without leases.

**Tests.** `tests/regressions/test_put_publishes_mix_of_memory_mapped_source.py`.
