# etcd's space alarm was neither reported nor cleared

**Found by:** a review of the code, by a model.

**Symptom:** once the database of one member reaches etcd's quota of 2 GiB, the cluster refuses all writes, also after a compaction. Shards would stop at their next takeover, with no cause in `status`.

**Cause:** etcd never shrinks its file or disarms the alarm by itself, and compacts only every five minutes.

**Fix:** each member's server reads its status every 12 failure timeouts. Above half the quota, or with the alarm, it compacts the history and defragments the member if that frees a quarter of the file. It disarms the alarm once its file is below 90% of the quota. Until then the health is critical, with the condition `etcd_full`.

**Cost:** a defragmentation blocks its member for as long as the copy of the live keys takes.

**Tests:** `EtcdSupervisor.DefragmentsAndDisarmsTheSpaceAlarm` raises the alarm through etcd's interface over 4 MiB of history. No test fills 2 GiB, so the two thresholds have not been crossed.

**Two assumptions were wrong.** etcd 3.4.23 applies neither the quota nor the alarm to nested transactions, which is how the servers write, so the threshold of 1 GiB is what bounds the file. It also panics if a defragmentation runs out of space, so the reclaimer now requires space for the copy first. No test fills that file system.
