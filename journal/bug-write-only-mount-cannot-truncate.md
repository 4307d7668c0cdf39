# A mount without a read grant cannot truncate a staged file (open)

**Found by:** an independent test of the mount, by a model that wrote none of it.

**Symptom:** `echo > file`, `cp` and `truncate -s0` fail with `EACCES`, although the key may truncate the file.

**Cause:** `O_TRUNC` arrives as a SETATTR after the open. The open therefore asks for the existing bytes, which needs a read grant.

**Left to try:** defer the refused lease to that SETATTR. `FUSE_CAP_ATOMIC_O_TRUNC` would pass the flag to the open, but the mount relies on the SETATTR to order truncations with appends. No attempt was made yet.

**Tests:** `tests/regressions/test_write_only_mount_cannot_truncate_staged_file.py`, expected to fail.
