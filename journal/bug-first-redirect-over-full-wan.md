# The first redirect over a full WAN fails

**Found by:** a simulation test of redirects, for 1 of 60 seeds, and the first version of the cluster test of a rolled-back North, which was then changed to accept the refusal.

**Symptom:** `get` at North exits with 4 for a file that is not yet replicated, although the primary is up.

**Cause:** replication keeps 12 MiB queued, which is seconds on a slow link with one queue. A new connection needs several round trips, and a client that has had no reply takes a link for cut after 3 s.

**Fix:** North's server has just asked the primary about the name, over the same links. The client measures that call, and allows six times as long before it calls an address of the primary silent. If its first connection fails all the same, it measures and tries once more. Other clients and the servers keep their timeouts.

**Cost:** a client that cannot reach the primary, while North's servers can, takes twice as long to fail.

**Limit:** North's own question to the primary still ends after six failure timeouts. The WAN emulator queues each connection separately, and twelve redirects behind a backlog at 1 MB/s and 100 kB/s all succeeded without the fix, so only the simulation shows the bug.

**Tests:** `RedirectTest.FirstRedirectOfAClientSucceedsOverFullLinks`. `tests/cluster/test_site_rollback.py` expects the bytes again.
