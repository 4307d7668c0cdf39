# A shared mapping overwrote acknowledged `O_DIRECT` writes

**Found by:** an independent test of the mount, by a model that wrote none of the code. It lost 142 and 182 of 2,500 records.

**Cause:** the kernel drops the pages of a direct write, and then sends the WRITE. The READ of a page fault can overtake it. The mapping then changes a page with the old bytes, and its write-back stores the whole page.

**Rule:** a WRITE may bypass the page cache only if it is ordered before every READ that has filled a page of the open file (`DirectWriteGuard`). The mount answers any other with size 0, and the kernel repeats it through the page cache, as for every short `O_DIRECT` write.

| Option | Verdict |
|---|---|
| Skip directly written bytes in a write-back | Stops the loss. But the kernel extends the size before it drops the stale page, so a reader of a growing file could see zeros |
| Invalidate the pages before the reply | The notification blocks on pages that wait for this mount, so a killed mount could hang |
| `direct_io` for writers (1.33 instead of 0.87 GB/s) | Stays off: the kernel returns size 0 to the program instead of repeating the write |
| `FUSE_ASYNC_DIO` | Stays off, for the same reason with asynchronous writes |

These verdicts come from reading the kernel's source; none of the four was built.

**Cost:** one more request for each `O_DIRECT` write to a file that has been read through the page cache.

**Test:** `tests/regressions/test_mapping_overwrites_concurrent_write.py`.
