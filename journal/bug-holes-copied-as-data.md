# One sparse file filled North and the backlog

Found by three independent tests, by models that wrote none of the code. Six bytes and an `ftruncate` to 1 TiB filled North with zeros, and put the backlog so far over its limit that every beamline was refused.

**Cause.** The copier read holes as zeros and stored them, and the backlog counted a file's size.

**Fix.** `FileReader::list_data_ranges` returns the ranges that have extents, after the file's checksum has proved the holes. Replication, the merge and the restore from the peer copy only those. If the first page of the layout shows that a file is mostly holes, the scheduler counts only its data, so that 1 TiB is one transfer and not 8,192. In format 3, drafts and staged files keep a count of their holes, and the backlog grows by the stored bytes. Counting at the close was rejected, because one command would scan every extent.

**Cost.** A file that is mostly holes is copied by one server. Holes made before format 3 still count as backlog. An S3 copy and `get` write zeros, and comparing a file that an interrupted merge has already stored sends them.

**Tests.** `test_sparse_file_fills_north.py`, `test_sparse_file_stops_ingest.py` and `test_sparse_file_fills_backlog_for_all_beamlines.py` in `tests/regressions`; `tests/simulation/sparse_file_test.cpp`.
