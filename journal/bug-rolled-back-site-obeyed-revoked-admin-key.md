# A site that was restored from a copy obeyed a revoked admin key

**Found by** an independent test, by a model that wrote none of the code.

**How it showed.** After a rollback, a revoked key with the admin grant could create another key, which outlasts the revocation. During a WAN cut it could also run `admin confirm-history`, and so open the site for itself.

**Cause.** Only the shards' requests [waited for the peer's revocations](bug-rolled-back-site-served-revoked-key.md).

**Fix.** Until a server knows of a compared shard or of a confirmation, its admin methods accept only the built-in keys. Those derive from the secret file, which a rollback of the data does not change, and have no revocation. For a server's first 15 s another key gets a transient error, so its command succeeds after a normal start. The error was always transient at first, and a second independent test found that `confirm-history` then printed nothing for 120 s while ingest waited.

| Option | Why not |
|---|---|
| Gate every admin key | Nobody could confirm the history or promote North during a cut |
| Gate only `CreateKey` and `ConfirmHistory` | A revoked key could still promote, declare disks dead or change proposals |
| Close the gate again at each change of the role | A rejoin makes the site a replica before its first comparison, and undoes no revocation |

**Cost.** After a restart of all servers during a cut, the operator needs `admin.toml`.

**Test.** `KeyCopyTest.RolledBackSiteNeverObeysARevokedAdminKey` in `tests/simulation`.
