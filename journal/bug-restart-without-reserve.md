# A site that restarted with full state directories and no reserve served no reads

**Found by:** a review of the code and the journal, by a model.

**Symptom:** all state directories were full, another program had also taken the space of their `reserve` files, and the servers restarted. Reads then failed until space was freed.

**Cause:** a read needs a shard leader. RocksDB writes a manifest when it opens, and a takeover [grows etcd's database](full-state-directory.md).

**Fix:**

- A store that cannot be opened for lack of space is opened read-only, and keeps its changes in memory. That loses nothing, because it has no write-ahead log anyway, and the shard log is trimmed only after a flush. It is opened again for writing when there is space.
- etcd preallocates 61 MiB for its next write-ahead log. While the directory has no space, the server frees the last quarter of that file, 1 MiB at a time.

The first attempt had only the read-only store. The test then passed in one of two runs: etcd exited when its database had to grow. An earlier pass had considered serving reads without a takeover, which cannot prove that the store is current.

**Not covered:** a program that keeps taking all freed space still stops etcd once its database has no free page. No reserve prevents that: etcd can use only space that is free for every program, and a takeover must be stored before a read is safe. The read-only store fails as before once its changes reach half of `metadata_memory`, or if a replica must be erased. By the code, a [full file system under the flash devices](full-file-system.md) whose ballast is gone also prevents a takeover; no test shows that.

**Tests:** `tests/regressions/test_restart_without_reserve_stops_reads.py`, and `test_restart_with_refilled_state_stops_reads.py`, which is expected to fail.
