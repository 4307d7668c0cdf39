# The status was ahead of the servers

Two tests failed in 1 and 7 of 60 runs on a quiet machine, and an independent test, by a model that wrote none of the code, traced them. After the status had listed a beamline, a dataset below its staging prefix could still be created as an ordinary one, for good. After it had said `refusing`, a write could still succeed.

**Cause.** The manager answered from its own map and admission state, which a server gets with its next heartbeat.

**Fix.** The manager answers once every server that sends heartbeats has confirmed the present settings, role and refusals (`WriteRuleTracker`). A heartbeat names the server's map version. It also confirms the previous response's refusals, unless it carries the configuration, which a server repeats after a restart or a failed heartbeat. The status does not wait for a server that has been silent for a failure timeout, nor longer than four.

| Option | Why not |
|---|---|
| Send the map version and the refusals with each shard query, and repeat the round after a change | Not built. It covers neither the next leader nor the other servers, from which clients fetch refusals. A version in that query can commit a log command. A repeated round waits for a dead shard twice, and servers of 0.6.0 would ignore the new field |
| Wait for every version of the map | Not built. In a large site, server states change often and map updates are rate-limited |

**Cost.** No message and no field. Without a change the status waits for nothing. After a change it waits for up to two heartbeats (250 ms apart), or until a server that has just died has been silent for a failure timeout.

**Tests.** `ManagerService.StatusReportsSettingOnceEveryServerHasIt` and `StatusReportsRefusalOnceEveryGateRefuses` fail without the wait. `StatusWaitsForDeadServerOnlyAfterChangeAndUntilItIsSilent` bounds the cost. The tests of 500 servers pass unchanged.
