# A program that exited with an open writer crashed

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. One run in five ended by a signal instead of its exit status.

**Cause.** The library's threads kept running while exit handlers freed OpenSSL's state and static objects.

**Fix.** The library has no static destructors, and an exit handler stops its threads before OpenSSL's handler runs. It is registered when the library is loaded: registering it at the first connection would stop the threads before the host's own handlers, which may still close files. Later calls fail. The first version missed a client that another thread was connecting or disconnecting, which an independent test found: threads now start under the handler's mutex, and it waits up to 2 s for those that are ending.

**Cost.** Loading the library initializes OpenSSL. A call that another thread has in progress at the exit never returns.

**Tests.** `tests/regressions/test_library_crashes_at_exit_with_open_writer.py` and `tests/cluster/test_c_library.py`.
