# Multipart uploads outlived their purged dataset

**Found by:** the soak run.

**Symptom:** a multipart upload kept its parts for 7 days after its dataset had been removed and purged.

**Cause:** an upload is a draft, and neither command looked at drafts.

**Fix:** after a purge of a whole dataset that is removed, the shard's leader discards its multipart drafts before it answers. The trap is that S3 removes a dataset with its last object, while an upload into it may be running. Such a removal is recorded as implicit, and keeps the uploads.

Leaving it to the periodic check of leases was rejected: the upload would continue for a minute, and return if the dataset did.

**Cost:** a scan of the shard's drafts for each removed dataset that is purged.

**Tests:** `tests/regressions/test_multipart_upload_outlives_its_dataset.py`.
