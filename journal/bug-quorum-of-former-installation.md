# Servers of a former installation with an etcd quorum joined its successor

**Found by:** a review of [an earlier fix](bug-former-installation-stops-etcd.md), by a model, and then reproduced.

**Symptom:** two servers started with their volumes from before the site was created anew. One was the only voter of its etcd directory. After a minute they had a quorum, seeded a replica from a server of the new site, and an acknowledged file was "not found".

**Cause:** both installations have the same secret and server ids, and only the etcd supervisor's calls carried a site id.

**Fix:** a server states its site id in the handshake, and a server with another id fails the connection. Clients know no site id and could still reach the former servers. So a server also does not begin to use its quorum while a majority of the configured servers have stated another id.

**Not covered:** earlier versions state no id. If half of the servers or more are former ones, or the others do not answer, nothing shows which installation the operator means.

**Cost:** nine bytes in each handshake.

**Tests:** `tests/regressions/test_quorum_of_former_site_captures_shards.py`.
