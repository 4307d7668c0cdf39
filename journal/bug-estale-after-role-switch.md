# A write after a role switch failed with `ESTALE` instead of `EROFS`

**Found by:** a review of the code by a model.

**Symptom:** a file that was open and idle during `admin switch-roles` got `ESTALE` from its next `write`, `fsync` and `close`. Files that were being written got `EROFS`.

**Cause:** the write continued a saved row, so it first read that back, and the switch had recovered the draft.

**Fix:** the mount reports an expired draft as `EROFS` while its map shows a read-only site.

**Test:** `tests/regressions/test_write_after_role_switch_gives_estale.py`.
