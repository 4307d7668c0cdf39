# rclone with another user agent deleted a retake

**Found by:** the project's own test runs.

**Symptom:** `rclone move --checksum --user-agent NAME` of a file with the name and size of a stored one exited with 0 and deleted the local file. The store kept the earlier bytes.

**Cause:** the gateway [computed an MD5](s3-md5.md) only for a HEAD that named rclone or had `x-paldera-md5`, and rclone takes an absent MD5 for a match.

**Fix:** the default is inverted. A HEAD gets the MD5 unless it has an `Accept` field, which browsers and libcurl send and rclone does not, or its user agent names a known S3 library.

**A failed attempt:** a request without a user agent was first exempt, unless it had the invocation id of Amazon's Go library. A recording of rclone 1.60 with `--user-agent ''` showed that it sends neither.

**Cost:** the first HEAD of an unknown client reads the whole file, and fails for an unreadable one. rclone that is told to name itself after Amazon's libraries is taken at its word.

**Tests:** `tests/regressions/test_rclone_with_other_user_agent_deletes_retake.py`; `test_rclone_gets_the_md5_with_any_user_agent` and `test_other_clients_cause_no_md5_computation` in `tests/interop/test_s3_identity.py`.
