# `follow` ended when the primary restarted during a WAN cut

**Found by:** an independent test of the gateway, by a model that wrote none of the code. No release had the bug.

**Symptom:** 30 s after all servers had restarted, running followers and mirrors exited with 4.

**Cause:** such a primary refuses reads with `kPrimaryUnreachable`, which followers did not take for an outage.

**Fix:** at a primary they do. The feed reports it as `kUnavailable`, because its client does not know the site's role. The feed of a replica still fails with that code, since a diverged dataset or a refused site needs an operator.

**Cost:** a mirror's download in progress waits for that code at either site.

**Test:** `RestartedSiteTest.FollowerWaitsUntilARestartedPrimaryIsCompared`. The feed and the mirror were checked only with the independent test's script, which takes over a minute.
