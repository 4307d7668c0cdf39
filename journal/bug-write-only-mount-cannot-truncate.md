# A mount without a read grant could not truncate a staged file

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** `echo > file`, `cp` and `truncate -s0` failed with `EACCES`, although the key may truncate the file.

**Cause:** `O_TRUNC` arrives as a SETATTR after the open. The open therefore asked for the existing bytes, which needs a read grant.

**Fix:** after that refusal the open succeeds without a lease. A SETATTR to size 0 takes a truncating lease of the same file, and the handle joins it. The first attempt expected the SETATTR of `O_TRUNC` to name the handle, which only that of `ftruncate` does; the mount now finds it by its thread. A write through such a handle joins too while another handle has the lease. `FUSE_CAP_ATOMIC_O_TRUNC` was rejected: the mount relies on the SETATTR to order truncations with appends, and `truncate` calls `ftruncate`.

**Cost:** two refused requests for each such truncation. An append gets `EACCES` from `write` and `close` instead of `open`. The open excludes no other host before the truncation, which fails with `ESTALE` if the file was replaced meanwhile.

**Tests:** `tests/regressions/test_write_only_mount_cannot_truncate_staged_file.py`.
