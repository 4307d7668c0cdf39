# The multipart parts of a revoked key hold the quota (open)

Found by an independent test of quotas, by a model that wrote none of them. An admin key can neither list nor abort the upload, and `finish` and `admin purge` leave it. Its parts count for 7 days, unless the dataset is removed and purged. Raising the quota lets the proposal continue.

**Cause.** [Parts count towards a quota](bug-drafts-escape-quota.md) since 0.4.0, and an upload belongs to the key that started it.

**Left to try.** `discard_purged_uploads` could also discard the uploads of revoked and expired keys in a live dataset. That needs the state of a key by its `key_id`, which is all that a draft records. No fix was attempted, for lack of time.

**Test.** `tests/regressions/test_parts_of_revoked_key_hold_quota.py`, an expected failure.
