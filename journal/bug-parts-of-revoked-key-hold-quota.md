# The multipart parts of a revoked key held the quota

Found by an independent test of quotas, by a model that wrote none of them. An admin key can neither list nor abort the upload, and `finish` and `admin purge` leave it. Its parts counted for 7 days, and the proposal refused files meanwhile.

**Cause.** [Parts count towards a quota](bug-drafts-escape-quota.md) since 0.4.0, and an upload belongs to the key that started it.

**Fix.** The leader sums drafts by proposal and key, and leaves out those of revoked and expired keys. They cannot grow, and only an admin makes keys, so nobody escapes a quota that way. Discarding them was rejected: a leader whose wall clock is ahead takes live keys for expired.

**Wrong guess.** The first version asked the leader's key ring, which has no records on a server with a metadata loop. The main loop now passes them on.

**Cost.** The parts still take space for 7 days. The metadata loop keeps a copy of each key record, without its grants.

**Test.** `tests/regressions/test_parts_of_revoked_key_hold_quota.py`.
