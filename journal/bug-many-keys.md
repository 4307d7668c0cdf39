# Many keys stopped the replication of keys

**Found by** an independent test of the system under load, by a model that wrote none of the code.

**How it showed.** With 280 keys of 63 kB, no new key reached North and `key list` failed, for good.

**Cause.** `ListKeys` put all keys into one frame of at most 16 MiB. A restarted server's first heartbeat response had the same fault, and then carried no map either.

**Fix.** `ListKeys` has pages for callers that ask for them, and heartbeat responses carry at most 2 MiB of keys, in the order of their revisions. Deleting revoked records would shrink the list, but the peer would restore them.

The first version had pages of 2 MiB, and its test failed on a loaded machine: each page reloads all keys from etcd, so the copy to North exceeded its 10 s. Pages now have 12 MiB.

**The load.** After that fix every listing and every reload still read all keys, at both sites every 2 s. A reload now asks etcd only for the entries that changed after the last one, and a site asks for its peer's keys with a digest of its own, which gets an empty list if they are equal. The digest has no state, so a rollback of either site needs no special case.

**Cost.** One new key still makes the peer fetch the whole list once, and etcd still reads all entries to filter them.

**Tests.** `KeyTest.RestartedServerGetsMoreKeysThanOneFrameHolds`, `KeyTest.ListIsEmptyForACallerThatHasAllKeysAndRevocations` and `test_many_keys_stop_key_replication.py`.
