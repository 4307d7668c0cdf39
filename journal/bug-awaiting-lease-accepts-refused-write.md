# A write without a read grant succeeded and was discarded

**Found by:** an independent test of recent fixes, by a model that wrote none of them.

**Symptom:** `ftruncate` of a replaced staged file gives `ESTALE`, and the same thread opens the name to append. `write` succeeds, and only `close` fails with `EACCES`.

**Cause:** the lookup took [a lease that awaits a truncation](bug-write-only-overwrite-gives-estale.md), and the mount replied to the queued write before the writer refused it.

**Fix:** a file with such a lease replies to each write with the writer's status.

**Cost:** its writes are not queued until that lease ends, also after the truncation.

**Test:** `tests/regressions/test_awaiting_lease_accepts_refused_write.py`.
