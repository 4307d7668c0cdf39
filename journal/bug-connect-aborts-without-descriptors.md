# `paldera_connect` aborted a program that had no free descriptor

Found by a further independent test of the clients, by a model that wrote none of the code. The program ended with SIGABRT.

**Cause.** The event loop's constructor throws, and the C functions are `noexcept`.

**Fix.** The exception becomes `PALDERA_IO_ERROR`. A later failure to start an I/O thread or to allocate still aborts.

**Tests.** `tests/regressions/test_library_aborts_program_without_free_descriptors.py`.
