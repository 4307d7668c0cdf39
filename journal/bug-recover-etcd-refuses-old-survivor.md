# `recover-etcd` refused a survivor that was behind

**Found by:** a review of the code and the journal, by a model.

**Symptom:** a majority of etcd's directories was destroyed, and the survivors lacked a takeover. `admin recover-etcd` changed nothing, and the site could not restart, although its stores and devices were intact.

**Cause:** the command [only verified a copy](etcd-majority-loss.md), and could not update it. The loss exceeds the tolerated failures.

**Fix:** if no directory is current, the command tries each again and updates its private copy: it raises the revision past the highest that a server has stored, and writes the newest shard records of the stores. The copy must then pass the same comparison with the log chunks.

Shard records alone would have been unsafe, because an old directory can also lack a change of the site's role. Servers therefore save the cluster map in their state directories, and the newest one is written too. That also lets the first pass notice a missing map after a restart of all servers.

| The update is refused if | Because |
|---|---|
| A server has used etcd since it started | It holds revisions that nobody saves, such as the manager's term. The operator restarts all servers |
| The directory lacks a change of a proposal, or no server has saved a map | Nothing could restore it |
| A log chunk is newer than every saved record | Acknowledged entries could be missing |

**Cost:** each server syncs one file for each version of the map. Keys that were created after the directory's state, and a changed replication priority, are lost. Raising the revision takes one write for each that is missing, within 60 s.

**Tests:** `tests/regressions/test_recover_etcd_refuses_member_that_is_behind.py`, `EtcdRecoveryPolicy.UpdateTakesTheNewestSavedRecordsOfRestartedServers`.
