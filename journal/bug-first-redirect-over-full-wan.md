# The first redirect over a full WAN fails

**Found by:** a simulation test of redirects, for 1 of 60 seeds, and the first version of the cluster test of a rolled-back North, which was then changed to accept the refusal.

**Symptom:** `get` at North exits with 4 for a file that is not yet replicated, although the primary is up.

**Cause:** replication keeps 12 MiB queued, which is seconds on a slow link with one queue. A new connection needs several round trips, and a client that has had no reply takes a link for cut after 3 s.

**Fix:** North's server has just asked the primary about the name, over the same links. The client measures that call, and allows six times as long before it calls an address of the primary silent. If its first connection fails all the same, it measures and tries once more.

**Cost:** a client that cannot reach the primary, while North's servers can, takes twice as long to fail.

**Second fix, for North's servers:** the test still failed for 8 of 40 seeds. A server that replicated nothing took the full links for cut and could not reconnect, and its question to the primary ended after about one round trip. The replicating servers now report the lowest latency of their recent transfers, and every server of North reads the highest report once a second. It allows six times that, at most 30 s, for a connection and, unless it replicates itself, for a ping. Doubling a ping's timeout after each failure was rejected, because it would delay the recovery from a real cut.

**Cost of that:** up to three small calls per server and second.

**Third fix:** North's question to the primary still ended after six failure timeouts, and the test failed for 8 of 30 seeds. Adding six times the links' latency changed nothing by itself, because a server began to read that latency only with its first call to the primary. It now reads it before its first question, and 32 of 32 seeds pass. Just after a cut of full links, a refusal can come that much later.

The WAN emulator queues each connection separately, and twelve redirects behind a backlog at 1 MB/s and 100 kB/s all succeeded without the fix, so only the simulation shows the bug.

**Tests:** `RedirectTest.FirstRedirectOfAClientSucceedsOverFullLinks`. `tests/cluster/test_site_rollback.py` expects the bytes again.
