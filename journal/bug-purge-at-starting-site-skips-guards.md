# `admin purge` skipped its guards while a site started

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** after a promotion or role switch and a power loss, a purge that connected before etcd had a quorum purged files although purges were suspended, and the source of a move without `--force`.

**Cause:** both guards are in the client and read the role from its map. A starting server answers with [the map of its configuration](bug-client-uses-configured-map.md), which still says `replica`. The fix for that had exempted all `admin` commands, on the wrong guess that the servers check whatever these do.

**Fix:** every command waits for the stored map, except the four that repair or inspect a site without etcd. None of those reads the role. `declare-dead` was exempt at first, but the configured map has no device ids for it.

**Rejected:** a check in `purge` alone. `reconcile`, `rejoin`, `declare-primary-lost` and `fsck` read the role from the same map.

**The same with a stored map:** an independent test of that fix partitioned one server during a promotion or switch, and used it as the only seed. The guards saw a replica, and the purge succeeded after the client had refreshed its map. A purge now ends at once if the map that the guards use has a read-only role. The only writable role with fewer guards than its successor is `standalone`, which the manager must confirm. A check in the shard was rejected, because it cannot tell an unchecked purge from `--force`.

**The same with a deposed manager:** a manager that was cut off from etcd and the other servers while the site became a primary still confirmed `standalone`, and the source of a move was purged. The command now also asks the leader of the path's shard for its role. A leader confirms its leadership before it answers; one of a version before 0.6.0 reports no role.

**Cost:** a purge at a standalone site needs the manager, and one through such a server is refused as read-only. While no server has read the map, the other `admin` commands fail after `operation_timeout`.

**Tests:** `tests/regressions/test_purge_at_starting_site_skips_its_guards.py`, `test_purge_through_isolated_server_skips_its_guards.py` and `test_purge_through_deposed_manager_skips_its_guard.py`.
