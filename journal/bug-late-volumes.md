# Servers that started before their volumes erased the site

**Found by:** an independent test of one site's core, by a model that wrote none of it.

**Symptom:** all servers started while their state directories and device files were missing, and the volumes appeared 15 s later. Every file was then "not found", also after a restart.

**Cause:** a missing device counted as blank, so the servers bootstrapped a second etcd cluster. When the real directories appeared, the supervisors took them for rolled back and erased them, and the shard logs were collected as garbage.

**Fix:**

- A server bootstraps only if it has at least one device, and all that exist are blank.
- A server with neither a device nor a store waits, and creates nothing under the mount point.
- Devices and state directories [name their site](bug-foreign-state-directory.md), and a server accepts no reply from an etcd with another cluster id.
- A member that is no longer in the member list keeps its directory as `etcd.set-aside`.

Requiring every device to exist was rejected: a first start with one device missing would format the others, and the site could then never bootstrap.

**Cost:** up to one set-aside etcd directory, about 125 MB, in the state directory of a former member.

**Tests:** `tests/regressions/test_late_volumes_erase_all_metadata.py`.
