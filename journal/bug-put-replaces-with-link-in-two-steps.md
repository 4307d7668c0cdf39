# `put -r` replaced a staged file with a link in two steps

An independent test of the command line, by a model that wrote none of the code, left this as a lead. Between them the name was absent, and a file that was open for writing was deleted.

**Cause.** It deleted the file and then made the link.

**Fix.** It refuses a file that is open at its lookup, makes the link under a temporary name and renames it.

**Cost.** An interruption can leave `.paldera-*.link`.

**Tests.** `tests/cluster/test_cli_downloads.py`.
