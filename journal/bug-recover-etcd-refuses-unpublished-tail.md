# `recover-etcd` refuses a current directory if a takeover was in progress

**Status:** open. Release 0.6.0 has it too.

**Found by:** an independent test, by a model that wrote none of the code.

**Symptom:** one of 10 servers was killed under load. Between 0.15 and 0.4 s later, four etcd members were killed and their directories deleted. `admin recover-etcd` refused in 4 of 4 runs, although the surviving directories lacked no update, and a restart of all servers did not help. When the four failed together at a settled site, it succeeded in 11 of 12 runs. The loss exceeds the tolerated failures, but it is the case of the runbook. Files that are not remote-safe stay unreachable.

**Cause:** `is_shard_ahead` takes a log chunk with entries, of a later epoch than the published one, for a lost publication. Step 5 of a takeover copies the tail to such chunks before step 6 publishes them, and [an overlap](etcd-and-closes.md#the-overlap) appends to them. If etcd loses its quorum in between, no server has a newer record that could update the directory.

**Fix:** none is merged. Two simple rules are unsafe:

| Rule | Why it fails |
|---|---|
| Accept the directory if the previous chunks are unsealed | Step 7 waits only one tick for its seals, so a commit can precede all of them |
| Always append the tail after the publication | A candidate's tail holds acknowledged entries. The published chain would lack them until the append |

**Test:** `UnpublishedChunkTest.TakeoverThatLosesEtcdBlocksItsRecovery`, expected to fail. It checks the chunks that the command refuses, and does not run the command.

**A fix is built, and not merged.** It creates log chunks as provisional, and all m+1 servers clear that flag durably after the publication and before any commit. Recovery then ignores provisional chunks. With real processes it recovered 4 of 4 times, where the merged program refused 3 of 3. It adds a flag to the stored format, one simulator test fails with it, and it has had no independent test.
