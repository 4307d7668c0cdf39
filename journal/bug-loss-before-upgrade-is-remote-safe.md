# A file recorded as lost before format 6 was remote-safe after a switch

**Found by:** an independent test of replication, by a model that wrote none of it.

**Symptom:** after the upgrade and a switch, the new primary called the file remote-safe, but its replica could not return it.

**Cause:** [the listing of lost files](bug-lost-file-is-remote-safe-after-switch.md) happens when the loss is recorded, and only in format 6.

**Fix:** the first command of format 6 flags a shard that already has data. `BackfillLostFiles` scans that shard's events in bounded steps, and lists each file that the site has recorded as lost. A handover completes the scan first, and a switch does so before writes stop. A site that is already the replica scans in the background once its primary has format 4, and restarts the shard's replication if it has listed a file. A site that was created in format 6 never scans.

**Rejected:** scanning only the datasets with `has_unreplicated_loss`, which format 1 does not set for a replicated file. A job of the shard's maintenance: it does not know the peer's format, and a listed file stops the comparison with a primary of format 2 or 3.

**Cost and limits:** the first handover after the upgrade reads every event once, and a change of leader restarts a shard's scan. That was not timed on a large site. If the roles were switched before the upgrade, the file stays remote-safe until the replica's scan has ended.

**Tests:** `tests/regressions/test_loss_before_upgrade_is_remote_safe_after_switch.py` and `LossBackfillTest`. The scan at a replica was run by hand, after a switch by a build that was limited to format 5, because CI has no such program.

**An unreliable set-up:** the regression test killed four servers at m = 3 to make the file unreadable. In 1 of 12 repetitions, release 0.1.0 then had no leader for the shard, and `admin record-lost` failed. The set-up now kills one server and damages three cells. The test still fails without the fix.
