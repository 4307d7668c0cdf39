# The test of an open file after a rejoin took a short read for wrong bytes

**Found by:** a run of the test suite, in which the sixth probe of `test_open_file_reads_other_file_after_rejoin` reported that `frame0` "returned the bytes of []".

**Cause:** the test compared the result of one `pread` with a whole block of 64 KiB. The mount's answers were right.

1. The first five probes fail. The kernel shrinks a descriptor's read-ahead at each failure, so the sixth `pread` takes 16 READ requests of one page instead of one request.
2. That probe is the first to reach the thread that has cached the file's layout, which works until the chunks of the discarded history are deleted. For `frame0` it stopped working 58 to 64 s after the rejoin, and the probe comes after 60 s.
3. If that happens between two of the 16 requests, the kernel returns the pages that it has. The next call gets `EIO`.

Continuous reads after five failed ones gave such a result in 3 of 3 runs: 4,096 to 28,672 right bytes, an unchanged size, and two `EIO` lines in the mount's log, as in the failed run. That run did not print the bytes, so its cause is inferred from this match.

**Wrong guess:** that a GETATTR had resolved the file id in the new history, and given the kernel another file's size. By the code, attributes, extended attributes, link targets and listings are fetched by path and compared by sequence number and creation time; changes and hard links name the entry that they expect; and a staged file is compared by inode number, version and checksum. The kernel serves `lseek`, `mmap` and `copy_file_range` with GETATTR and READ.

**Fix:** the test continues a short read. Every returned byte must be the file's, and an early end of file is wrong. Its timing and workload are unchanged.

**Not built:** failing every read of a descriptor after its first failure. That would pass the old comparison, but refuse right bytes, and cached pages would still give short reads.

**Cost:** none.

**Test:** `test_short_read_after_rejoin_is_not_end_of_file` in the same file caches one page and evicts the layout. With the old comparison it fails like the suite's run.
