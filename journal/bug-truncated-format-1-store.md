# The upgrade keeps a store that release 0.1.0 had truncated

**Found by:** a review of the code and the journal, by a model.

**Symptom:** release 0.1.0 seeds a replica from a damaged store without noticing the missing keys. If that copy is the one that survives, the upgraded site lists a dataset without those files, and exits with 0. Until a store of format 1 is migrated, its keys are also served unverified; no test shows that.

**Cause:** format 1 stored no digest, so the migration [computes one from what it finds](verifying-metadata-stores.md).

**Not fixed.** Once no replica has the keys, the store layer has no evidence of them. Left to try: run the comparison of events and entries of `admin fsck` during the migration, and refuse a dataset that fails it. It was not built. Run `admin fsck` after an upgrade from 0.1.0.

**Tests:** `tests/regressions/test_upgrade_keeps_truncated_format_1_store.py`, expected to fail.
