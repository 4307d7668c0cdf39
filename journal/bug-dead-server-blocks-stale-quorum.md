# One dead server blocks the replacement of a stale etcd quorum (open)

**Found by:** a review of the code, by a model.

**Symptom:** a majority of etcd's directories is rolled back, and one other server is dead. The stale members stop, and the site stays down until that server runs again, if necessary with blank devices. The faults exceed the tolerated ones, and nothing is lost.

**Cause:** a server starts a new cluster from its directory only if every server answers.

**Not fixed.** Two servers that cannot reach each other would both take the other for dead, and start two clusters with one site id. Without etcd, only the replies of all servers exclude that. A vote among the servers could replace the rule; it was not built.

**Tests:** `tests/regressions/test_dead_server_blocks_replacing_stale_quorum.py`, expected to fail.
