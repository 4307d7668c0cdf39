# A writer read the bytes from before its own write

**Found by:** an independent test of the mount, by a model that wrote none of the code.

**Symptom:** one process incremented a counter with `pread` and `pwrite` while others opened and mapped the file. No call failed, and the stored counter was too low: 43,270 instead of 43,289 in one run.

**Cause:** [writers began to use the page cache](bug-writes-bypass-page-cache.md), but each open of an open file still dropped its pages. The kernel changes a page before it sends the WRITE. If the page is dropped in between, a READ can overtake the WRITE, and the old bytes are cached again.

**Fix:** no open drops the pages of a node that is or can be written. Readers beside a local writer no longer have `direct_io`, because the kernel drops the pages whenever such a descriptor is mapped. A staged file's pages are dropped only after a write-back has failed.

**Cost:** none was measured.

**Tests:** `tests/regressions/test_open_beside_writer_leaves_stale_page.py`.
