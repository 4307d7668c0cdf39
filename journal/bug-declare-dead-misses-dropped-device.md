# `declare-dead` had no effect on a flash device that was absent at its server's last start

Found by reading the code, after [another bug](bug-late-disk-loses-evacuation-mark.md) with such devices. If that server went down before a shard had recovered its log, the shard could stay unavailable without a remedy.

**Cause.** The fence counted a log chunk as dead only if the cluster map listed its device as failed, and the map had dropped the id.

**Fix.** A chunk on a device that the map lacks is dead if its server is down and all of that server's listed flash devices are failed, which `declare-dead` without `--device` establishes. Keeping old ids in the map was rejected, because repair and the recovery of etcd read the same list.

**Test.** `test_flash_device_that_was_absent_at_the_last_start_can_be_declared_dead` in `tests/cluster/test_excess_faults.py`.
