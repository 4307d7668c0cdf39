# `admin rejoin` called a restarting primary a replica

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** the new primary restarted during the command's last step. It failed with "site north is not its primary: it has the role replica" in 8 of 10 restarts, which invites a needless promotion.

**Cause:** until a server has read etcd, its cluster map has the role of `site.toml`.

**Fix:** a handover treats such a map, which has version 0, as an unavailable peer, in all three of its checks.

**Test:** `RejoinTest.RejoinWaitsForAPeerThatHasOnlyItsConfiguredRole`.
