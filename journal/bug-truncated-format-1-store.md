# The upgrade kept a store that release 0.1.0 had truncated

**Found by:** a review of the code and the journal, by a model.

**Symptom:** release 0.1.0 seeds a replica from a damaged store without noticing the missing keys. If that copy was the one that survived, the upgraded site listed a dataset without those files, and exited with 0.

**Cause:** format 1 stored no digest, so the migration [computes one from what it finds](verifying-metadata-stores.md).

**Fix:** the keys cannot be recovered, but the loss is now an error. Before a leader first lists a dataset that began in format 1, calls a name in it absent or accepts a user's change, it compares the entries with the events of directories and links and with the count of files. If one is missing, those requests fail with "has lost entries". Entries that remain can still be looked up.

A store that ended among its dataset records made the later datasets "not found". The first fix assumed that nothing could show that, but the file counts of the beamlines precede those records in key order. If a shard has no dataset, or one of its first 16 lacks its events, the leader compares those counts with the records. In a beamline that lacks files, a dataset without a record can then be neither read nor created in that shard.

Two other places for the check were rejected. Comparing the replicas' digests finds nothing when all were seeded from the truncated copy. A check during the migration would miss the sites that have already migrated.

**Cost:** for such datasets only, one scan of the events and one of the entries in each leadership, which the first such request waits for. Other datasets pay one more read of their first event. Neither was measured.

**Not covered:** lost datasets of a beamline that lost no file with them are still "not found". The check does not detect a wrong value that is read before a store is migrated.

**Tests:** `tests/regressions/test_upgrade_keeps_truncated_format_1_store.py`.
