# The C library aborted its program if it could not start a thread

**Found by:** a review of the code, by a model.

**Symptom:** at the limit of threads or descriptors, a fast transfer or the first host name ended the host program.

**Cause:** the I/O threads and Asio's resolver thread start on demand, and their exceptions reached a coroutine, which terminates.

**Fix:** a loop continues with the I/O threads that it has, and a name that cannot be resolved for lack of a thread is unavailable.

**Not fixed:** a failed allocation still aborts. Every coroutine frame, string and message allocates, and no state of the client is safe to use after an exception. Catching `bad_alloc` only on the caller's thread would move the abort to the client's next allocation.

**Tests:** `EventLoop.ContinuesWithoutIoThreadsThatCannotBeStarted`.
