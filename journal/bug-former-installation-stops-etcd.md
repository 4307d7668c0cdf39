# A server with the volumes of a former installation stopped etcd

**Found by:** an independent test of the core and the operator's tools, by a model that wrote none of them.

**Symptom:** a site was created anew from the same configuration, and one server started with its former volumes. At the next start of the site, all etcd members stopped with "etcd has lost updates", and that server started a cluster from the former directory. No file was readable until it was stopped and all others had restarted.

If that server was started once more, it was a quorum by itself, became the manager, and gave the replicas the former site's shard. Acknowledged files were then "not found", and the shard stayed halted.

**Cause:** the check for rolled-back etcd directories, itself a recent fix, compared revisions from any server that answered. The answers named no installation.

**Fix:** a server's etcd state carries its site id. A server with another id counts as one that does not answer, and `recover-etcd` names it.

**Not covered:** a server that runs an earlier version reports no id. Former servers that have a quorum of their own needed [a further fix](bug-quorum-of-former-installation.md).

**Tests:** `tests/regressions/test_server_of_former_site_stops_etcd.py`, `test_server_of_former_site_captures_shards.py`.
