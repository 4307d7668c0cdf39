# rclone with another user agent deletes a retake

**Found by:** the project's own test runs.

**Symptom:** `rclone move --checksum --user-agent NAME` of a file with the name and size of a stored one exits with 0 and deletes the local file. The store keeps the earlier bytes.

**Cause:** the gateway [computes an MD5](s3-md5.md) only for a HEAD that names rclone or has `x-paldera-md5`, and rclone takes an absent MD5 for a match.

**Not fixed.** That HEAD is indistinguishable from those of other clients. Left to try: compute the MD5 for every user agent that is not known to do without. Every new client would then wait for a whole file to be read in order to open it. It was not built. `--header 'x-paldera-md5: 1'` avoids the bug.

**Tests:** `tests/regressions/test_rclone_with_other_user_agent_deletes_retake.py`, expected to fail.
