# A call of the C library never returned once the program exited

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** a program loaded the library with `dlopen`. An exit handler from before that joined a thread which was in `paldera_read_event`, and the process never ended.

**Cause:** [the fix for the crash at exit](bug-library-crashes-at-exit.md) pauses the library's threads for good. A call checked for that only on entry.

**Fix:** a waiting caller checks every second whether all threads have stopped, and then fails with `PALDERA_UNAVAILABLE`. It must not return earlier, since a running thread may still use its buffers. Waking it at once was rejected: the threads of every exiting program would get errors, and might print them or change the exit status.

**Cost:** such a program exits up to 2 s later.

**Remaining:** an independent test showed that the call still hangs, or the program crashes, if another thread is disconnecting from silent servers for over 2 s, because not all threads have stopped then.

**Tests:** `tests/regressions/test_library_hangs_at_exit_in_call.py`; `test_library_hangs_at_exit_during_disconnect.py` is expected to fail.
