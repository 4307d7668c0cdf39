# A promoted site purged files within the lost primary's retention

**Found by** an independent test of [the same fix for a switch](bug-switch-purges-within-retention.md), by a model that wrote none of the code.

**Symptom:** the primary had a longer `retention` than North. After a promotion and `admin resume-purges`, North purged deleted files that the primary had promised to keep.

**Cause:** North did not know the primary's value once the primary was gone.

**Fix:** the manager already reads the peer's cluster map every second. It now stores the peer's `retention` in its own map, unless the peer is a replica. `admin resume-purges` refuses a shorter value and names both. `--shorten-retention` overrides that, for a site that lacks the space.

**Rejected:** purging by the longer of the two values. The site's own setting would then have no effect, with no way to end that.

**Limit:** North cannot know a value that the primary got during a WAN cut and kept until its loss.

**Tests:** `ShorterRetentionTest` in `tests/simulation`.
