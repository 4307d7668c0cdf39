# A client takes a starting server's configuration for the cluster map (partly open)

**Found by:** simulator seed 1347, the only failure of seeds 101 to 1400.

**Symptom:** in the simulator, a client and North saw a new beamline's `dataset_depth` that the primary had not adopted, and North stored it. On real processes, after a role switch and before `site.toml` was updated, `wait --remote-safe` exited with 2 and "this site has no replica" if it connected to a server that had just started.

**Cause:** until a server has read the map from etcd, it answers `GetClusterMap` with a map of version 0 that it derives from its configuration. That has the configured role and depths, and the program's format instead of the site's. A new client took the first answer, and a running one took five such answers for a rollback.

**Wrong guesses:** the workload and the adoption of depths were suspected first; the log had no adoption at the primary at all. The first test used `get -r` at a fenced site, which holds, because the leaders mark those datasets themselves.

**Fix, for running clients:** a map of version 0 never replaces another. Seed 1347 passes.

**Tried, for new clients:** commit 7987a15 asks the other seeds and waits up to `operation_timeout` for a stored map, except in `admin` commands. Refusing the request in the server was rejected, because `admin recover-etcd` finds the servers through that map. The test below passed, but the extra calls changed the random choices of every simulated start, and two simulation tests then failed for causes of their own:

- `RedirectTest.FirstRedirectOfAClientSucceedsOverFullLinks`: North's own question to the primary [timed out](bug-first-redirect-over-full-wan.md). The log shows that a North server without a connection to the primary could not make one over links with a queue of seconds, and so could not copy keys either.
- `BacklogTest.DatasetsShareFullLinksEquallyWhateverTheirFileSizes`: one of three datasets got 0.47 of the links, against a limit of 0.43. This is not traced.

The commit was undone, and those tests are unchanged.

**Left to try:** fix both causes, and apply the commit again.

**Test:** `tests/regressions/test_client_takes_role_from_starting_server.py`, expected to fail.
