# A rolled-back site answered from its old history during a WAN cut

**Superseded** by [one rule for an unknown history](unknown-history.md), which fixes what is called open or unfixable below, and deletes the gate for misses alone. The rest records the earlier design.

Known from the developers' notes. North served a reused name's old bytes after 5 s. The primary calls files remote-safe that a rolled-back North lacks. A rolled-back primary said "not found" for remote-safe files, and accepts other bytes at their paths.

**Cause.** Without its peer, a rolled-back site looks exactly like one that was switched off when the copy was made.

## What is fixed

A rollback ends every process. So each site's servers keep the set of compared shards in memory, and pass it to each other. Recording the processes in etcd was the first plan, and is not needed.

- **North** serves only such a shard when it cannot reach the primary. The refusal at first kept `fsck` from reporting such a North, so `fsck` now compares the sites' listings of datasets.
- **The primary** was first left as it was, because gating it like North would stop ingest after a power failure during a cut. That holds only for writes. North now reports each finished comparison, and until then a shard answers a reader's miss with an error. This also closes the seconds between a rollback and the comparison when the WAN is up. The lookups that precede a write keep their answer: those of the mount, of `put`, and S3's HEAD and listings. A primary that had never reached a replica of format 4 was not gated. [Both exceptions are narrower now](bug-rolled-back-primary-denies-file-to-head-request.md).

**Cost.** After all of North's servers have stopped during a cut, it answers no reads until contact or promotion. Four tests that read at such a site now expect the refusal, read as a server, or keep one server running. After the same at the primary, a read of a missing name is retried for up to 30 s after the start, and then has exit status 4, until contact.

## What cannot be fixed

A site's answer is a function of its stored state, its processes' memory, its clocks and the messages that it receives. Each pair of runs below agrees in all four at the primary, so every implementation answers alike in both.

**Other bytes at a remote-safe path.** Stop the primary at time t0, in state S.

- Run A: the WAN is cut, and the primary starts from S at t1. A beamline writes the new path P.
- Run B: the primary starts, stores P, and North acknowledges it. The WAN is cut, S is put back, and the primary starts at t1. A beamline writes other bytes to P.

A is a power failure during a cut, in which the primary must keep saving files, for every P. So it accepts the write in B. The same holds for the lookup that the kernel or an S3 tool makes before it. A bounded wait changes nothing, because the cut can be longer. `admin reconcile` keeps both versions.

The primary's listings and the files that it does have are outdated in B too. Refusing those is possible, but would take all saved data from the beamlines in A, so it was not done.

**Remote-safe at a rolled-back North.** North acknowledges P, and the WAN is cut at t0.

- Run A: nothing else happens.
- Run B: North is rolled back at t0 + e, to before P.

The primary receives nothing after t0 in either. In A, P is remote-safe by the [definition](../docs/guarantees.md#remote-safe), and in B it is not, so either answer is wrong in one run. That leaves refusing to answer after a lease of length L without contact. For e < L the answer is still wrong, and for any L an answer that was given before t0 has been acted on: the beamline has deleted its copy. So a lease prevents no loss of an acknowledged file. It would make every outage withdraw all files, and `test_north_cannot_know_while_wan_is_cut` and `test_backlog_bytes_agrees_with_the_listings_of_both_sites` require the opposite. It was not built.

**Tests.** `SiteHistoryTest.RolledBackNorthRefusesReadsUntilItReachesThePrimary`, `NorthKeepsServingThroughARollingRestartDuringACut`, `RestartedSiteTest.RolledBackPrimaryServesNobodyUntilNorthHasComparedIt` and `PrimaryCallsNamesAbsentThroughARollingRestartDuringACut`. In `tests/regressions`: `test_rolled_back_north_serves_old_bytes_during_wan_cut.py` and `test_rolled_back_primary_denies_remote_safe_file.py`. `test_primary_calls_file_remote_safe_that_north_lacks.py` and `test_rolled_back_primary_accepts_other_bytes.py` cover the rest.
