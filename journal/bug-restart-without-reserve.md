# A site that restarts with full state directories and no reserve serves no reads

**Found by:** a review of the code and the journal, by a model.

**Symptom:** all state directories are full, another program has also taken the space of their `reserve` files, and the servers restart. Reads can then fail until space is freed. By the code, the same holds for a [full file system under the flash devices](full-file-system.md) whose ballast is gone; no test shows that.

**Cause:** a read needs a shard leader, and a takeover [writes to RocksDB and etcd](full-state-directory.md).

**Not fixed.** Any reserve that is released can be taken by another writer of that file system. Left to try: serve reads without a takeover, from a store that is opened read-only. Without etcd such a server cannot prove that it is current. It was not built.

**Tests:** `tests/regressions/test_restart_without_reserve_stops_reads.py`, expected to fail.
