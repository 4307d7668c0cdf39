# Multipart uploads outlive their dataset, and events their files

**Found by:** the soak run.

**Symptom:** a multipart upload keeps its parts for 7 days after its dataset has been removed and purged. A dataset that is never removed [keeps three events](soak-run.md#what-grows-in-rocksdb) for each purged file, without a bound; no test shows that.

**Cause:** an upload is a draft, and removing a dataset does not look at drafts. Events are trimmed only with their whole dataset, because `follow --from 1` promises every event.

**Fix:** `admin purge` of a removed dataset discards its uploads, unless S3 removed the dataset with its last object, because an upload into it may still be running.

**Not fixed:** events cannot be bounded without breaking the promise of `follow`.

**Tests:** `tests/regressions/test_multipart_upload_outlives_its_dataset.py`.
