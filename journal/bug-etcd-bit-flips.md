# One flipped bit in one etcd member corrupted the site

**Found by:** two independent tests, of one site's core and of etcd faults, by models that wrote none of the code.

**Symptom:** a bit in the cluster map made files "not found" and was written back to all members. A bit in a key's record made a revoked key valid. A bit in a revision halted a shard for good.

**Cause:** etcd's database has no checksums, and every server trusted the one member that it was connected to.

**Fix:**

- `EtcdAgreement` repeats each read, and reads back each swap, at another voter and at the revision of the first reply. If they differ, further voters are asked until two agree. The call fails with a transient error if the first member was wrong, and the server of a member that was outvoted makes it rejoin.
- Values have a checksum as well. Agreement alone is not enough: a new member copies the leader's database, so two members can share one damaged page, and after `recover-etcd` there is only one voter.
- The checksum takes 8 of the 12 random bytes that precede each value: a marker and 32 bits of CRC. Earlier versions ignore these bytes and replace them in every write, so it needs no new format, and they cannot copy a checksum into a changed record.
- A replica gives up a stored revision that etcd never had, if etcd has the same write, or a later epoch whose chain contains the stored open log segment. That releases shards that an earlier version has halted.

Existing values are not rewritten. Until their next change, agreement alone protects them, as it does revisions. That is enough for one damaged member, and misses only damage that has been copied to a second.

**Cost:** a second request for each batch of reads or swaps, so each takes about twice as long. A paused second member delays one call by a fifth of a failure timeout. Two writers of equal bytes are told apart by 32 random bits instead of 96.

**Tests:** `tests/regressions/test_etcd_bit_flip_corrupts_cluster_map.py`, `test_etcd_bit_flip_revives_revoked_key.py`, `test_etcd_revision_bit_flip_halts_shard.py`, `EtcdValue`, `StaleStateTest.ReplacesStoredRevisionThatEtcdNeverHad`.
