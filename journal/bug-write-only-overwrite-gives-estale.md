# Without a read grant, overwriting a staged file can fail with `ESTALE`

Open.

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** while an S3 client kept replacing a staged name, most opens with `O_TRUNC` failed with `ESTALE`. No bytes are lost.

**Cause:** the kernel repeats an open only once, so the lookup of that repetition takes the write lease. The site grants such a key only a lease that truncates, so the file is unprotected until the SETATTR, which expects the entry of the lookup.

**Rejected without an implementation:**

- A truncating lease in the lookup. It precedes the kernel's permission check, and the mount cannot tell the repetition from the thread's next `stat`, which would then empty a file.
- A truncation that expects no entry. It would empty a file whose permissions were not checked, through the node of another file.

**Proposed fix:** a lease in a new format that needs no read grant, reveals no content, and permits only a truncation to size 0 as its first change.

**Test:** `tests/regressions/test_write_only_overwrite_gives_estale.py`, an expected failure.
