# A client took a starting server's configuration for the cluster map

**Found by:** simulator seed 1347, the only failure of seeds 101 to 1400.

**Symptom:** in the simulator, a client and North saw a new beamline's `dataset_depth` that the primary had not adopted, and North stored it. On real processes, after a role switch and before `site.toml` was updated, `wait --remote-safe` exited with 2 and "this site has no replica" if it connected to a server that had just started.

**Cause:** until a server has read the map from etcd, it answers `GetClusterMap` with a map of version 0 that it derives from its configuration. That has the configured role and depths, and the program's format instead of the site's. A new client took the first answer, and a running one took five such answers for a rollback.

**Wrong guesses:** the workload and the adoption of depths were suspected first; the log had no adoption at the primary at all. The first test used `get -r` at a fenced site, which holds, because the leaders mark those datasets themselves.

**Fix, for running clients:** a map of version 0 never replaces another. Seed 1347 passes.

**Fix, for new clients:** a client asks the other seeds, and waits up to `operation_timeout` for a stored map, except in [four `admin` commands](bug-purge-at-starting-site-skips-guards.md). Refusing the request in the server was rejected, because `admin recover-etcd` finds the servers through that map.

**Failed attempt:** the same change was undone once, because its extra calls changed the random choices of every simulated start, and two simulation tests then failed. Both had causes of their own: [redirects](bug-first-redirect-over-full-wan.md) and [shares](bug-allowance-jumps-on-full-links.md) on full links.

**A bug of that fix:** `wait --timeout 0` took `operation_timeout` and exited with 1, because it connected before its deadline began. An independent test of the clients, by a model that wrote none of them, found that. `wait` now awaits the stored map within its own deadline (`test_wait_ignores_timeout_while_site_starts.py`).

**Cost:** while no server has read the map from etcd, other commands wait and then fail.

**Test:** `tests/regressions/test_client_takes_role_from_starting_server.py`.
