# A promoted site without a replica was `ok`

**Found by** an independent test, by a model that wrote none of the code.

**How it showed.** After a promotion and `admin resume-purges`, the only remaining site reported `ok` and a backlog of 0, although no file had a second copy.

**Cause.** A promoted site has no peer to probe, so no condition applied.

**Fix.** The role itself is the warning `no_second_site`, until a rejoin or a new replica ends it.

**Test.** `HealthTest.PromotedSiteLacksASecondSite`.
