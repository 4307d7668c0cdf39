# `manifest verify` called a file with a long path missing

Found by a further independent test of the operator's tools, by a model that wrote none of the code. The file was intact.

**Cause.** The directory and the relative path exceeded `PATH_MAX` together, and every error counted as absence.

**Fix.** The file is opened relative to the directory, and other errors are named.

**Tests.** `tests/regressions/test_manifest_verify_calls_long_path_missing.py`.
