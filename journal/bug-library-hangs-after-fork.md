# A new client in a forked child could hang

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. About one child in 400 blocked on the buffer pool's mutex.

**Cause.** `fork` copied the mutex while a thread of the parent held it. The locks of OpenSSL and the logger have the same problem.

**Fix.** A `pthread_atfork` handler pauses the library's event loops between two tasks and locks the pool. Locks that the host's own threads hold in OpenSSL remain the host's concern.

**Cost.** `fork` waits for the loops, for at most 2 s.

**Tests.** `tests/regressions/test_library_new_client_hangs_in_forked_child.py`, which is probabilistic.
