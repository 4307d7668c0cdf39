# An open file or a download returned another file's bytes after a rejoin

Found by independent tests of the two sites and of the core, by models that wrote none of the code. After `admin rejoin`, `pread` on an open descriptor and a running `get -r` returned other files' bytes without an error.

**Cause.** A file id is a sequence number, and a rejoin or a rollback gives it to another file. Readers fetched layouts by id, and verified the cells against the checksums of whatever answered.

**Fix.** `LayoutCache` and `open_listed_file` compare the entry's creation time, which is the time of its event; size and CRC alone collide. `verify`, `record-lost`, the recording of an MD5 and the later pages of a listing carry that time too. A staged version is compared by size and checksum.

**Cost.** Readers of a replaced history fail. A bare id (`paldera_open_file_by_id`) and an S3 continuation token carry no time and cannot be checked.

**Tests.** `test_open_file_reads_other_file_after_rejoin.py`, `test_open_reader_returns_another_files_bytes.py`, `test_get_stores_other_file_after_rejoin.py` in `tests/regressions`, and `SiteHistoryTest.IdsAndListingsOfADiscardedHistoryAreRefused`. No test covers the MD5.
