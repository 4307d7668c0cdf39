# North called a key below an unreplicated link `REPLICA`

Found by an independent test of the S3 gateway, by a model that wrote none of the code. The primary said `PENDING` for the same key.

**Cause.** North took the link from the primary, and the status of a replica ignored the links.

**Fix.** The resolver records that a name did not come by replication, and the status is then `PENDING`, or absent at a promoted site.

**Tests.** `tests/regressions/test_north_calls_unreplicated_link_replica.py`.
