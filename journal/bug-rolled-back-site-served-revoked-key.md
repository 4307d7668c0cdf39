# A site that was restored from a copy served a revoked key

**Found by** an independent test, by a model that wrote none of the code. Version 0.6.0 has the bug too.

**How it showed.** A key was revoked at both sites, and one site was then restored from an earlier copy, with the WAN up. The key read and deleted files for 1.6 s at the primary, for 9.9 s with 2,000 newer keys, and for 0.1 s at North.

**Cause.** The [comparison](unknown-history.md) admitted users, while the manager copied the keys independently.

**Fix.** A shard enters the set of compared shards only after its leader's server has merged the peer's revocations and made the servers reload their keys. A read that waited at North meanwhile is repeated, because its key was checked too early.

| Case | Answer |
|---|---|
| Restart or rollback of all servers, WAN up | Users wait for the comparison and the revocations, but not for new keys |
| The same during a cut | As before: no user until `admin confirm-history`, which also vouches for the keys |
| Rolling restart, or a cut alone | No effect: the set survives |
| Promotion | The operator's statement replaces both |
| Rejoin | The new replica copies the revocations before its comparison |
| Peer of version 0.6.0 | The same rule, with the whole list under one timeout |

| Option | Why not |
|---|---|
| The manager copies, and sets a flag in the set | A manager of version 0.6.0 never sets it, so upgraded servers would refuse users |
| Wait for equal digests | Never true while keys are being created, and needs the peer to copy too |
| Wait for every server's reload | One server without etcd would stop the site. Its failure is ignored, and it gets the keys with its next heartbeat |

**First attempt.** The primary began the copy after the comparison, with a timeout of 10 s, and stayed closed for over a minute behind a backlog (`BackloggedRestartTest`). It now begins when it leads a shard, and allows 30 s for a page.

**Not covered.** The rules of proposals still arrive independently, a few seconds later.

**Cost.** After a restart of all servers, a connection and one WAN round trip more, and the primary must reach North, not only the reverse. Each server that leads a shard may transfer the missing revocations itself.

**Tests.** `KeyCopyTest.RolledBack*` in `tests/simulation`.

**Open, from a second independent test.** A peer without an etcd quorum cannot list its revocations, so a restarted site then needs `admin confirm-history` although the peer answers. Answering from memory is not exact, because a server other than the manager holds only the records of its last reload. [Admin commands](bug-rolled-back-site-obeyed-revoked-admin-key.md) have a gate of their own.
