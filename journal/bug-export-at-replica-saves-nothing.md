# `admin export-unreplicated` at the replica saved nothing, with exit status 0

**Found by** an independent test, by a model that wrote none of the code.

**Symptom:** after a planned switch, `primary/admin.toml` names the replica. The export with that file printed nothing and succeeded, although the primary had unreplicated files.

**Cause:** the command checked no role, and a replica has no unacknowledged file.

**Fix:** at a replica it fails, and names the other site.

**Test:** `test_export_at_replica_succeeds_without_files`.
