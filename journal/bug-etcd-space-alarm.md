# Nothing clears etcd's space alarm

**Found by:** a review of the code and the journal, by a model. No run has shown a failure.

**Claim:** the members compact their history, but the supervisors neither defragment them nor disarm alarms. Once etcd has raised `NOSPACE`, keys, the cluster map and shard leaders could never change again.

**Evidence:** an alarm that was raised through etcd's API stayed, also across a restart of the site. It stopped nothing: keys were created, all 16 shards were taken over, and a file was stored. The likely reason is that `EtcdCoordinator` writes in nested transactions, whose size etcd 3.4 does not count. A database that really exceeds its quota of 2 GiB was not tried, because five such members need 10 GiB.

**Not fixed.** Left to try: let each supervisor defragment its member when it sees the alarm, and then disarm it. It was not built.

**Tests:** none, because the alarm alone has no effect that a user could see.
