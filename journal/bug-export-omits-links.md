# `admin export-unreplicated` omitted symbolic links

Found by a further independent test of the operator's tools, by a model that wrote none of the code. It exited with 0 and no message.

**Cause.** It handled only files and directories.

**Fix.** It exports the links that are not remote-safe.

**Tests.** `tests/regressions/test_export_unreplicated_omits_symbolic_links.py`.
