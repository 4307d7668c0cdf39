# Rebalancing ended a capacity refusal within a second

**Found by** CI, which failed once in `test_full_capacity_tier_serves_reads_repair_replication_and_purge`. The same test had shown that [a draining chunk counted twice](bug-draining-chunk-counted-twice.md).

**Symptom.** A `put` was refused with "the capacity tier is full (96%); delete data or add disks". Without a deletion, the status a moment later was `throttled` or `open`.

**Cause.** The level is the mean of the servers, or the level of the fullest of the k+m emptiest if that is higher. The test's 49th file brings the mean to 94.65%, and the second fullest server to 96.05%, so that server caused the refusal in 12 of 16 observed runs. Rebalancing runs throughout the fill, and changes the level in two ways:

- A move from that server lowers it by one chunk, which is 1.1% here: to 94.95%.
- A moving chunk counts at both servers until its source is deleted, so a refusal can begin with a level that no completed move leaves.

The first guess was another double count in drain. The disks' `repair_write_bytes`, in a site without a failure, pointed to the moves.

**Fix.** A refusal for capacity begins at 95%, and lasts until the level is lower than that by two chunks for each disk, or is below 90%. A disk receives at most two moves at once, so that is how much one round of moves can change a server's level. A larger gain, such as from filling a new server, still ends the refusal, as it should.

The numbers are from the test's workload in the simulator, with 60 ms between files, which is faster than real processes and leaves the servers less even. A seed counts if the refusal ended within 10 s.

| Option | Seeds | Why not |
|---|---|---|
| No change | 40 of 96 | |
| No rebalancing at all | 0 of 48 | It only proves the cause |
| No move to a disk above 90% of its ingest limit | 37 of 96 | A full server can have one emptier disk, and the reports lag |
| The refusal lasts for one chunk for each server | 5 of 48 | |
| For one chunk for each disk | 5 of 96 | |
| **For two chunks for each disk** | **0 of 96** | Chosen |
| The refusal lasts until something is deleted | Not built | It would continue while new disks are being filled |
| The refusal lasts until 90% | Not built | The campus would have to delete 5% of its data to resume |
| The mean alone decides | Not built | The fullest servers would reject chunks of open files first |

With real processes the failure is too rare to compare. At load averages of 100 to 250, the test failed 0 of 100 runs before the fix and 0 of 24 after it. A variant that watches the status for 3 s, on one site, failed 0 of 40 runs with either program. The refusal ended in 1 of the 16 observed runs, at a load average of about 50.

**The fix had a bug.** An independent test, by a model that wrote none of the code, restarted two of six servers at 92%. The level read 97% for a few seconds, as it had before the fix, and the site then refused until data was deleted. Why it peaks was not traced. A refusal now also ends once the level has been below 95% for a minute (`CapacityRefusalTest.EndsAMinuteAfterATransientPeak`).

**Cost.** A refusal lasts a minute longer unless 2 x `chunk_size` more are deleted for each disk: 0.5 GiB at the default size. On the test's disks of 46 chunks that is 4.3%. A new manager does not inherit the refusal, and compares with 95%.

**The other tiers** do not have this bug. Moves bypass flash, and the backlog and the quotas count files instead of chunks.

**Tests.** `CapacityRefusalTest`; three of its cases fail without the fix. The test that CI ran is unchanged. `AdmissionTest.FullDisksRefuseUntilFilesArePurged` now waits for drain before it requires 90% of the disks to be used. It had compared a figure without the undrained bytes, which was 89.8% at the refusal and 91.3% after drain.
