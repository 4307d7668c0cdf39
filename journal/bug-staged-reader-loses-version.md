# A reader of a staged file did not keep its version

Found by an independent test of the mount, by a model that wrote none of the code. A reader got 1 MiB of its version and 63 MiB of a later one. Another reader, which had opened the file beside a local writer, got `EIO` after 50 s.

**Cause.** Following an append whose writer was still open made the node live, so it followed overwrites too. And nothing leased a version for the readers of a file when its local writer closed.

**Fix.** A node keeps its closed version, and records the size and checksum of an open append beside it. Pages within the closed size come from the leased version. The others come from the newest version, and are returned only if that still continues the recorded checksum; otherwise the read fails with `ESTALE`. Following only closed versions was rejected, because `tail -f` of an open log would stop. The readers of a node lease its version whenever it gets a new closed one.

**Not covered.** Bytes that a writer overwrites and restores between the read and its check, a few milliseconds, are not noticed.

**Tests.** `NodeTableTest.OpenAppendLeavesTheNodeItsClosedVersion`, `test_reader_that_follows_an_open_append_refuses_bytes_that_were_overwritten`, `tests/regressions/test_staged_reader_gets_mixed_versions_after_append.py` and `test_reader_opened_beside_local_writer_loses_version.py`.
