# Many keys stopped the replication of keys

**Found by** an independent test of the system under load, by a model that wrote none of the code.

**How it showed.** With 280 keys of 63 kB, no new key reached North and `key list` failed, for good.

**Cause.** `ListKeys` put all keys into one frame of at most 16 MiB. A restarted server's first heartbeat response had the same fault, and then carried no map either.

**Fix.** `ListKeys` has pages for callers that ask for them, and heartbeat responses carry at most 2 MiB of keys, in the order of their revisions. Deleting revoked records would shrink the list, but the peer would restore them.

The first version had pages of 2 MiB, and its test failed on a loaded machine: each page reloads all keys from etcd, so the copy to North exceeded its 10 s. Pages now have 12 MiB.

**Cost.** Every listing and every reload still reads all keys, at both sites every 2 s. With 17 MB of keys that keeps several cores busy, and on an overloaded machine a new key can take over 30 s to reach North. An incremental reload is left to try.

**Tests.** `KeyTest.RestartedServerGetsMoreKeysThanOneFrameHolds` and `test_many_keys_stop_key_replication.py`.
