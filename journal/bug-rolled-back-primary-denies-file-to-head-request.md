# A rolled-back primary answers HEAD of a remote-safe file with 404 (open)

**Found by:** an earlier report that had no test; a model then reproduced it.

**Symptom:** a rolled-back primary answers S3's HEAD of a remote-safe file with 404 until the sites have compared.

**Cause:** HEAD and the mount accept a miss before North has compared the shard, so that ingest continues after a restart during a WAN outage.

**Left to try:** require the comparison for them too. That would stop every writer that looks a name up first, for the duration of such an outage. No attempt was made yet.

**Tests:** `tests/regressions/test_rolled_back_primary_denies_file_to_head_request.py`, expected to fail.
