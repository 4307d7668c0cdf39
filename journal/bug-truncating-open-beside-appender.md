# `: > FILE` beside an appender left zeros and old lines

Found by an independent test of the mount, by a model that wrote none of the code.

**Cause.** With `FUSE_CAP_ATOMIC_O_TRUNC` the kernel holds no inode lock during the open. Appends that arrived meanwhile had the old offsets and were applied after the truncation. The open also discarded the truncation's error.

**Fix.** The mount no longer asks for that capability, so the truncation arrives as SETATTR under the inode lock, and its error fails the `open`. That costs one more request.

**Test.** `tests/regressions/test_o_trunc_beside_appender_leaves_zeros.py`.
