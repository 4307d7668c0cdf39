# A restarted site stayed closed while its peer had no etcd quorum

**Found by** an independent test of [a fix](bug-rolled-back-site-served-revoked-key.md), by a model that wrote none of the code. Version 0.6.0 does not have the bug.

**Symptom:** after a restart of all its servers, a site served nobody until `admin confirm-history`, although its peer answered and had compared it.

**Cause:** the site waits for its peer's revocations, and the peer read them from etcd for each request.

**Fix:** each server keeps the revocations that reach it in any way: by a reload, from the manager's heartbeat responses, or by the call with which `key revoke` collects every server's confirmation. If etcd does not answer in half of the request's time, the server lists those. It does so only if the manager has recently answered a heartbeat without further keys, so a server that was down or is cut off does not answer from an outdated list.

**Limit:** a part of a split site that still has a manager can lack a revocation for which `key revoke` has exited with 4.

**Tests:** `PeerWithoutQuorumTest` in `tests/simulation`.
