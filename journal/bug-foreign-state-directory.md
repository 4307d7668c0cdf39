# A state directory or flash device of another site destroyed shards

**Found by:** two independent tests, of one site's core and of partitions, by models that wrote none of the code.

**Symptom:** one server started with the state directory of another cluster or site, and all replicas of its shards re-seeded from it. One flash device from before a site was created anew replaced the log of a shard with the former site's.

**Cause:** a state directory named no owner. A superblock named cluster, site and server, which a site that is created again from one `site.toml` shares with its predecessor. Log chunk ids start again at epoch 1, and a read did not say which device it meant.

**Fix:**

- `metadata` and `etcd` each hold a file `site-identity`, which is checked before every opening or start. A server that starts with a foreign one exits with 2. A store that is exchanged under a running server stays failed.
- The cluster id of etcd is the site id. It exists in released sites and survives `recover-etcd`, whereas a new key in etcd could be lost in a rollback. Superblocks and the two files get it once the server has a verified quorum.
- Devices are attached before etcd answers, so the server takes the id that most of its devices name, with the state directory counting for one and a half. It leaves the others failed and untouched.
- A read of a log chunk names the chain's device, and a leader counts a chunk on another device as lost. That also covers devices without a site id.

The first version wrote the files before the devices had confirmed the configuration. An independent test showed that one start with a mistyped site name then locked a server out of its own directory. They are now written only once the site id is known.

The file has no server id: the servers of one site may exchange their directories, and a test requires that.

A directory that only releases before these files have used has no mark, and at first got that of any site that opened it. The server now refuses it if its shard records have log chunks on this server, none of them is on one of its devices, and those devices do hold log chunks.

Beside devices that are all blank, an unmarked store is renamed to `metadata.set-aside`, and the server copies its replicas again. Refusing it would lock out a new server that crashed before it formatted its devices.

Missing devices first counted as blank, so a server set its own store aside beside one replaced disk and volumes that were not mounted yet. All devices must now exist.

An unmarked store whose records do not name the server, or beside failed devices or replaced flash, was still accepted, because the server's own store can look the same. It is now refused if none of its log chunks is on any device of the cluster map: at the start by the saved map, and otherwise by etcd's, before a replica uses the store and before it is marked. Until then its records are no evidence against etcd, if the devices have a site id. At a site that has never run 0.3.0 or later they are, and can delay etcd's start until every server runs.

**Not covered:** the simulator has no directories, so it does not model a foreign one.

**Cost:** each superblock is rewritten once, one copy at a time. A server with a foreign state directory is down until it gets another. So is one whose own unmarked store is so old that all devices of its logs were replaced since.

**Tests:** `tests/regressions/test_foreign_state_directory_destroys_shard.py`, `test_flash_of_former_site_replaces_shard_log.py`, `test_unmarked_foreign_state_directory_is_accepted.py`, `test_unmarked_store_is_used_beside_blank_devices.py`, `test_unmarked_store_of_another_server_is_accepted.py`, `test_unmarked_store_without_saved_map_is_accepted.py`, `test_own_store_is_set_aside_beside_unmounted_volumes.py`, `test_state_directory_of_another_cluster_is_refused_by_a_running_server`, `StateIdentityTest`, `DeviceSetTest.RefusesDeviceOfAnotherInstallationOfTheSite`, `StaleStateTest.IgnoresLogChunkWithTheSameIdOnAnotherDevice`.

One of these tests failed once under load. It had stopped its new site after 0.35 s, probably before the server had saved a map with device ids; a server without one defers the check until it reaches etcd. The set-up now writes one file, so that the stores have data, and waits for that map.
