# `admin purge` skipped its guards while a site started

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** after a promotion or role switch and a power loss, a purge that connected before etcd had a quorum purged files although purges were suspended, and the source of a move without `--force`.

**Cause:** both guards are in the client and read the role from its map. A starting server answers with [the map of its configuration](bug-client-uses-configured-map.md), which still says `replica`. The fix for that had exempted all `admin` commands, on the wrong guess that the servers check whatever these do.

**Fix:** every command waits for the stored map, except the four that repair or inspect a site without etcd. None of those reads the role. `declare-dead` was exempt at first, but the configured map has no device ids for it.

**Rejected:** a check in `purge` alone. `reconcile`, `rejoin`, `declare-primary-lost` and `fsck` read the role from the same map.

**Cost:** while no server has read the map, the other `admin` commands fail after `operation_timeout`.

**Test:** `tests/regressions/test_purge_at_starting_site_skips_its_guards.py`.
