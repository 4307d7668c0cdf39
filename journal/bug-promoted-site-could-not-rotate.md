# A promoted site could not rotate a leaked secret

**Found by** an independent test, by a model that wrote none of the code.

**How it showed.** After a promotion, every step of `admin rotate secret` failed, because the lost primary did not answer. After a site had been replaced under another name, the command failed whichever name its directory had.

**Cause.** A step checks every server of both sites. And the command read `north/site.toml` by the directory's name, but `admin.toml` by the site's.

**Fix.** An unreachable site is left out if the other one is promoted, which is the operator's statement that it is lost. If it answers, it is checked as before. Both files are found by the directory's name.

A former primary that returns with older files cannot be fenced. It serves nobody either, because a restarted site [waits for its peer](unknown-history.md).

**Tests.** `tests/regressions/test_promoted_site_cannot_rotate_secret.py` and `RotationTest.AdminKeyOfARenamedSiteIsReplaced`.
