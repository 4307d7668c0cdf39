# Files of format 1 could share an ETag

**Found by:** a review of the code and the journal, by a model.

**Symptom:** two files that release 0.1.0 stored, with equal size and CRC-64, had one ETag after the upgrade. If one replaced the other under a name, `If-Match` with the old tag returned the new bytes. By the code, files that North stored before its own upgrade also had other tags than at the primary.

**Cause:** only the events of later formats put a version into the tag, so that existing tags would not change; see [entity tags](s3-entity-tags.md).

**Fix:** every file's tag has the version, which consists of values that both sites have in every format. The command line repeats the tag that it received instead of deriving it; earlier ones derive it from a flag, which the gateway now sets in the entry that it sends them.

Versioning only the files that were renamed or restored would have kept most tags. It was rejected without being built: a link can be pointed at another such file, and the sites would still differ.

**Cost:** the tags of those files change once. During the rolling upgrade, a ranged download of one can fail with 412.

**Tests:** `tests/regressions/test_format_1_files_share_an_etag.py`.
