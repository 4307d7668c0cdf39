# `paldera_discard_writer` crashed the calling program

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. A discard right after a write ended with SIGSEGV on the library's thread.

**Cause.** The queued write read the queue through its handle, from which the caller's thread had already moved it.

**Fix.** The queued function holds the queue's address. The queue is destroyed by a later function on the same thread.

**Tests.** `tests/regressions/test_library_discard_after_write_crashes_program.py`.
