# A command is refused just after a promotion or `resume-purges`

**Found by:** a model that saw each symptom once while it tested site loss.

**Symptom:** `finish` was refused with "it is a replica" just after `declare-primary-lost`, and `admin purge` with "purges are suspended" just after `resume-purges`.

**Cause:** both commands returned when the server that they called had the new cluster map. The next command took its map from another server, which gets it with its next heartbeat.

**Fix.** Both wait until every server that is up has the map, as a role switch does. The wait lasts at most one failure timeout, so a server that is cut off from the manager can still give a client the earlier map; that client refuses the command without an effect.

**Tests:** `SiteLossTest.EveryServerHasTheMapWhenAPromotionOrAResumptionOfPurgesReturns`.
