# Without a read grant, overwriting a staged file could fail with `ESTALE`

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** while an S3 client kept replacing a staged name, most opens with `O_TRUNC` failed with `ESTALE`. No bytes were lost.

**Cause:** the kernel repeats an open only once, so the lookup of that repetition takes the write lease. The site granted such a key only a lease that truncates, so the file was unprotected until the SETATTR, which expects the entry of the lookup.

**Fix:** in format 5 that lookup takes a lease with `awaits_truncation`. Its draft is in the state of a truncating open that has not completed, which already accepts only the truncation or a discard, and reveals no checksum.

**Rejected without an implementation:**

- A truncating lease in the lookup. It precedes the kernel's permission check, and the mount cannot tell the repetition from the thread's next `stat`, which would then empty a file.
- A truncation that expects no entry. It would empty a file whose permissions were not checked, and a reopening through `/proc/self/fd` would empty the file that has replaced its own.

**Cost:** two more requests for a repeated open. While that lease precedes the truncation, other hosts get `EBUSY`, and attribute changes on this mount `EACCES`. A write in that time also fails the close of every other writer of the file on this mount.

**Tests:** `tests/regressions/test_write_only_overwrite_gives_estale.py`, `StagedFile.WriterThatAwaitsATruncationChangesNothingBeforeIt` and `ClientClaimsTest.LeaseThatAwaitsATruncationRevealsNoChecksumAndAcceptsNoWrite`.
