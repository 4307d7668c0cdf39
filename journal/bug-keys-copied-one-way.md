# A revoked key worked at the fenced site, and a key made at North was unknown at the primary

Found by independent tests of the two sites and of the S3 gateway, by models that wrote none of the code.

**Cause.** Only a replica copied keys, and a promoted site reported a revocation as complete without calling its peer.

**Fix.** Every site with a peer copies that peer's keys; a merge only adds keys and revocations. A promoted site calls its peer too. A site that is not a replica starts copying one interval after its manager. With a copy at once, `HandoverTest.BacklogReachesTheNewPrimary` failed: the check before a switch timed out behind the backlog on a full link. That check can still do so, and the command must then be repeated.

**Cost.** `key revoke` exits with 4 while the lost site is unreachable.

**Tests.** `test_revoked_key_works_at_fenced_site.py`, `test_revocation_at_promoted_site_skips_former_primary.py`, `test_key_created_at_north_is_unknown_at_primary.py` in `tests/regressions`.
