# A promoted former primary called files remote-safe that only it had

**Found by:** an independent test of the site runbooks, by a model that wrote none of the code.

**Symptom:** after a planned switch, the loss of the new primary and a promotion, `role = "primary"` and `admin restart` made the old files remote-safe, with an empty backlog, until the new site had connected.

**Cause:** `remote_safe_sequence` from the site's time as the primary survives the handover and the promotion, and counts again in the primary role. The target of a cancelled switch has such acknowledgements too.

**Fix:** in format 6, `DeclarePrimaryLost` withdraws the acknowledgements of every dataset after the role change, and a promoted shard accepts that. An interrupted command must be repeated.

**Cost:** a promotion lists the datasets once more, and applies one mutation for each acknowledged dataset.

**Test:** `test_promoted_site_revives_acknowledgements_of_lost_site` in `tests/regressions/test_filling_new_site_after_failback.py`.
