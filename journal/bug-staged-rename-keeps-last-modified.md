# A staged directory's rename did not advance `Last-Modified`

Found by an independent test of the S3 gateway, by a model that wrote none of the code. A conditional GET answered 304 for other bytes.

**Cause.** A staged entry reported only its own last rename, and that of its closed version if it was open. A hard link recorded no time.

**Fix.** Reads report the newest rename of the file and its ancestors. In format 3 a hard link counts as one.

**Cost.** One read of the metadata store for each ancestor of a staged entry that is looked up or listed.

**Tests.** `tests/regressions/test_staged_directory_rename_keeps_last_modified.py` and `tests/interop/test_s3_staged_datasets.py`.
