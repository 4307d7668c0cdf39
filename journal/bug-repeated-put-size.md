# Repeating `put` reported other bytes for the same input

Found by an independent test of the command line and the libraries, by a model that wrote none of the code. The source was partly read standard input, or a file of `/proc`.

**Cause.** The comparison took `st_size` for the length of the input.

**Fix.** Such sources are written like a pipe, and compared at their close.

**Tests.** `tests/regressions/test_repeated_put_reports_other_bytes_for_same_input.py`.
