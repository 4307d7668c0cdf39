# A planned switch purged files within the former primary's retention

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** an operator raised `retention` at the primary, the only site at which it has an effect. After `switch-roles` the new primary purged, at both sites and within seconds, every deleted file that was older than its own value.

**Cause:** each site has its own settings, and the switch compared none.

**Fix:** the switch does not start while the replica's `retention` or `history_retention` is shorter, and the error names both values. Equal values are not required, because a longer one destroys nothing. Quotas, weights and staging prefixes are not compared: a smaller site may need other values, and a difference gives errors but no loss. A promotion and a rejoin suspend purges until `admin resume-purges`, which [compares `retention` too](bug-promoted-site-purges-within-retention.md).

**Tests:** `PeerMismatchTest.ShorterRetentionRefusesASwitch` and the two tests after it.
