# A write after a role switch failed with `ESTALE` instead of `EROFS`

**Found by:** a review of the code by a model.

**Symptom:** a file that was open and idle during `admin switch-roles` got `ESTALE` from its next `write`, `fsync` and `close`. Files that were being written got `EROFS`.

**Cause:** the write continued a saved row, so it first read that back, and the switch had recovered the draft.

**Fix:** the mount reports an expired draft as `EROFS` if the site is read-only. Unless its map shows that already, it asks a server.

**First attempt:** it used only its map, which is up to two failure timeouts old, and the test waited for the refresh. With the default of 500 ms, neither truncations every 20 ms during a switch nor a paused mount gave `ESTALE`. With `failure_timeout` at 5 s, the first write after the switch did in 3 of 3 runs.

**Unchanged:** a `read` of saved bytes that are no longer cached gets `ESTALE`, and so does a change after the roles were switched back. The draft has ended in both cases, and `EROFS` would be false.

**Cost:** one request for each change that finds its draft expired.

**Test:** `tests/regressions/test_write_after_role_switch_gives_estale.py`.
