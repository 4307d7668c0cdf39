# An evacuated server could still hold quarantined chunks

**Found by:** a review of the code, by a model.

**Symptom:** `admin server evacuate --wait` said that the server holds nothing, and `remove` succeeded, while its disks had quarantined chunks. Restoring the newer metadata later would have found them gone.

**Cause:** both commands asked only the shards, which by definition have no record of such a chunk.

**Fix:** quarantined chunks count as held, and so does a reconciliation that has not ended and may find more. The operator restores the metadata or releases them. Those of a server that is down do not count, because nothing could release them.

**Tests:** the end of `test_chunks_survive_a_rollback_of_all_metadata`.
