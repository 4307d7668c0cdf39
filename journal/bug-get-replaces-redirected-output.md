# `get PATH /dev/stdout >> log` replaced the log

An independent test of the command line, by a model that wrote none of the code, left this as a lead. The earlier content of the log was lost.

**Cause.** The path resolved to the log, which was replaced like any regular file.

**Fix.** A path that names one of the process's descriptors is written through that descriptor.

**Tests.** `tests/cluster/test_cli_downloads.py`.
