# A call of the C library never returned once the program exited

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a program loaded the library with `dlopen`. An exit handler from before that joined a thread which was in `paldera_read_event`, and the process never ended.

**Cause:** [the fix for the crash at exit](bug-library-crashes-at-exit.md) pauses the library's threads for good. A call checked for that only on entry.

**Fix:** a waiting caller checks every second whether all threads have stopped, and then fails with `PALDERA_UNAVAILABLE`. It must not return earlier, since a running thread may still use its buffers. Waking it at once was rejected: the threads of every exiting program would get errors, and might print them or change the exit status.

**Cost:** such a program exits up to 2 s later.

**A second cause:** an independent test showed that the call still hung, or the program crashed, if another thread was disconnecting from silent servers. The exit handler cannot pause a client that is being destroyed. It gave up after 2 s, let OpenSSL be freed under the running thread, and never reported that all threads had stopped. A disconnect now stops waiting for the servers within 0.2 s of the exit, which leaves its segments open as a crash would, and callers count the threads anew at each check.

**Tests:** `tests/regressions/test_library_hangs_at_exit_in_call.py` and `test_library_hangs_at_exit_during_disconnect.py`.
