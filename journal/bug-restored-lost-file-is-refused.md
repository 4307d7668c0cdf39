# A restored file was remote-safe although the replica refused it

**Found by:** an independent test of replication, by a model that wrote none of it.

**Symptom:** during a WAN cut a replicated file was recorded as lost, and a `put` of it was refused. After two switches, or a rollback and `admin reconcile`, it was remote-safe, but the replica refused it, also after its promotion. A regression of [the listing of lost files](bug-lost-file-is-remote-safe-after-switch.md).

**Cause:** the refused `put` had announced a rewrite. Copying the file back cleared `is_lost`, but nothing withdraws the announcement.

**Fix:** in format 6 a file with an announcement keeps `lacks_remote_copy` at both sites, so it is never remote-safe.

**Rejected:** clearing the announcement with the restoration. That has no event, so the other site would keep its own, and either refuse the file or rewrite it without a new announcement.

**Cost:** the primary serves the restored file, but the replica still refuses it, and `wait --remote-safe` fails for it and its ancestors, until it is deleted and written again.

**Test:** `tests/regressions/test_restored_lost_file_is_refused_after_promotion.py`.
