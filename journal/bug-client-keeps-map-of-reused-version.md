# A client kept its cluster map if a rolled-back site reached the same version

**Found by:** one failure of the set-up of `test_reconcile_withdraws_file_of_other_depth.py` on a loaded machine, and 1 of 64 repetitions with the servers' logs.

**Symptom:** North reported four of five diverged datasets, and logged "cannot compare shard 0 with the primary site" every second, for good. It asked the primary for a dataset by the depth that the primary had had before its rollback.

**Wrong guesses:** that the first write had overtaken the adoption of the depth, and that North had missed the new leadership. Both are excluded by their code. The first 18 repetitions passed.

**Cause:** a server omitted the map if the client's version equalled its own. A rolled-back site counts through the same versions again. Mounts, gateways and North kept old depths and server states until the next change of the map.

**Fix:** the digest that a client sends back with the version now covers the whole map instead of its refusals. Clients treat it as opaque, so those of 0.4.0 are fixed too. Fetching the map after each failed call was rejected, because a paused client sees no failure.

**Cost:** a server serializes each map once more. A client that alternates between servers of 0.4.0 and 0.5.0 fetches the map each time.

**Test:** `RollbackTest.ClientReplacesItsMapIfARolledBackSiteReachesTheSameVersion`.
