# A switch kept calling a server of North that lacked etcd

**Found by** an intermittent failure of `test_purge_through_isolated_server_purges_source_of_move`, in 3 of 60 runs.

**Symptom:** one server of North was cut off from its site, but not from the WAN. `admin switch-roles` then said "site north does not answer" until its timeout.

**Cause:** a client moves to the next server when an attempt fails, after at most 8 failure timeouts. The handover cancels its calls after 6, so no attempt failed. The isolated server answered every request for the map, which hid that it was down.

**Fix:** a client of the peer site also moves on after a call that was cancelled when it had taken 4 failure timeouts.

**Test:** `OutdatedRoleTest.PeerClientLeavesAnIsolatedServerAfterACancelledCall`. A first test, which switched roles with 24 seeds, passed without the fix too.
