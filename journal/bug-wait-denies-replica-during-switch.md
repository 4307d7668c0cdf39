# `wait --remote-safe` says "this site has no replica" during a switch

**Found by:** an independent test of role switches, by a model that wrote none of the code.

**Symptom:** during 16 switches without a fault, 17 of 1,284 waits for a remote-safe file failed. Version 0.5.0 fails 28 of 1,394.

**Cause:** a shard with the role of a replica refuses `GetPendingEvents` with `kInvalidArgument`. A client whose map still calls that site the primary passes the error on. This is from reading the code.

**Fix:** the wait asks another server for the map and starts again, as [a lookup does](bug-switch-reports-lost-primary.md). After 6 failure timeouts it returns a transient error.

**Test:** `tests/regressions/test_wait_denies_replica_during_switch.py`.
