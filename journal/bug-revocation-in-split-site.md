# `key revoke` succeeded while a part of the site still accepted the key

**Found by** an independent test of partitions and clocks, by a model that wrote none of the code.

**How it showed.** With one shard's servers cut off from the others, the command exited with 0, and 20 s later the key renamed and deleted a file there.

**Cause.** Servers that the map had as down were taken for stopped, and servers of format 1 were skipped.

**Fix.** Every server must confirm. The command names those that have not, tells the peer site all the same, and exits with 4. A lease on keys would end the access without the operator, but would also stop ingest whenever the manager is unreachable. Taking a refused connection for a stopped server was rejected, because a packet filter gives the same answer.

**Cost.** Exit status 4, after `--timeout`, while any server of either site is down. The cut-off servers still accept the key until they are connected.

**Tests.** `KeyTest.RevocationNamesServerThatHasNotConfirmed` and `test_revoked_key_works_in_split_site.py`.
