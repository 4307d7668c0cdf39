# A rolling change of every etcd client address could stall

**Found by:** an independent test of the operator's tools, by a model that wrote none of them.

**Symptom:** after `etcd_client_address` had changed for all servers, `admin restart` did not get past its first server.

**Cause:** the members still listened at the old addresses, which the restarted server no longer knew. One that hosts a member learns them from it; any other had nobody to ask.

**Fix:** a server without a quorum asks the servers of the initial members, over the native protocol, for the voters' addresses.

**Tests:** `EtcdSupervisor.ServerWithOtherClientAddressesFindsTheQuorum`.
