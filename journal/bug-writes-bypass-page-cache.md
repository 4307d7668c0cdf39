# `O_SYNC` was ignored, and a mapping overwrote acknowledged writes

Found by an independent test of the mount, by a model that wrote none of the code. Records written with `O_SYNC` were lost with a killed mount. A shared mapping replaced another process's `pwrite` to the same page with zeros.

**Cause.** Writers had `direct_io`. The kernel then sends no FSYNC for a synchronous write, and a page fault beside a write reads the page without it.

**Fix.** Writers use the page cache, as they did before Linux 6.6. Keeping `direct_io` for `O_WRONLY` was rejected, because another process can map the file.

**Cost.** A copy and a GETXATTR for each write. In one run of `dd` each, at a load average near 100, writes of 4 KiB fell from 108 to 58 MB/s, and writes of 1 MiB from 161 to 153 MB/s. The new program was built with less optimization, so these overstate the cost.

**Tests.** `tests/regressions/test_o_sync_write_is_not_durable.py` and `test_mapping_overwrites_concurrent_write.py`.
