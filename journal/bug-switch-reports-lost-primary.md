# A read during a planned switch reported a lost primary

**Found by:** an independent test of the core, by a model that wrote none of it.

**Symptom:** during 12 switches without a fault, about 20 reads of an absent name got 503 with "primary lost after sequence 1".

**Cause:** the servers of a site learn its new role at different times. A server that was not a replica took a dataset that its shard called incomplete for the result of a promotion. This is from reading the code, and was not traced.

**Fix:** at a site that was neither promoted nor fenced, that outcome is a transient error, and the client repeats the request. Answering "not found" was rejected: the server's role may be the outdated one, and the new primary may have the name.

**Not a bug:** a read of an absent name can still get 503 with "neither site is the primary" while servers of both sites have the role of a replica: 2 to 38 of about 5,000 reads in each of four runs. The old primary becomes a replica before the new one takes its role, so that both never accept writes. A server in that state cannot know whether the other site has begun to accept them, so "not found" could be wrong. 503 is the documented answer for an unknown name without a reachable primary, and a retry succeeds.

**A redirect for an absent name:** about one of those reads got a 307 to the other site, which means "not yet replicated". A shard with the role of a replica gives that error to a client that takes its site for the primary. The client refreshed its map once, and passed the error on if that server's map was old too. Other causes have the same error code, so the client now repeats the request without `expects_primary`. If the error disappears, the roles differ: it asks the next server for the map and starts again. After 6 failure timeouts it returns a transient error.

**Cost:** a "not yet replicated" from a fenced site takes one more request.

**Tests:** `tests/regressions/test_switch_reports_lost_primary_for_absent_name.py`, and `OutdatedRoleTest`, in which a server misses the switch.
