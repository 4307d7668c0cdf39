# A promotion turned a refusal into outdated bytes

Found by an independent test of the two sites, by a model that wrote none of the code. A North that was being filled refused a reused name, and served its deleted file once promoted.

**Cause.** The catch-up mark, and the announcement that a lost file is rewritten, were enforced only in the replica role.

**Fix.** Both hold while the dataset may lack events, until an admin's `finish`. The loss report names such datasets, and their files are not remote-safe during the catch-up.

**Cost.** Such a dataset is unreadable at the promoted site until `finish`.

**Tests.** `test_promotion_serves_outdated_bytes.py` in `tests/regressions`, and `SiteHistoryTest.PromotedSiteRefusesAFileThatThePrimaryMayHaveRewritten`.
