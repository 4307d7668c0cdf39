# One rolled-back etcd directory captured the site

**Found by:** an independent test with partitions and etcd faults, by a model that wrote none of the code. The first case was known from reading the code.

**Symptom:** after a power failure, one rolled-back member and the two that had lagged formed a quorum without the last updates. In the second case, a directory from just after `recover-etcd` was a quorum by itself. The members with the current directories erased them, and the shards halted for good.

**Cause:** every quorum was trusted.

**Fix:** `EtcdQuorumGuard` holds a server's calls to etcd after a start or a lost quorum.

| Step | Rule |
|---|---|
| Verdict | Each member collects the servers' evidence, and then reads its own contents. The other servers ask the members, because a round on every server would cost the square of their number |
| Evidence | Only proof counts: a newer stored revision, map or key, or a seal on the open log segment. `recover-etcd` also refuses for chunks of a later epoch, but a takeover that a power failure interrupts leaves those too |
| Stale members | They wait for each other's verdicts and stop, having written nothing. No member starts while one of them runs |
| The others | They form a quorum if they are enough. Otherwise the first starts a new cluster from its directory, as `recover-etcd` does, once every server answers |
| No other directory | The stale members continue, and the affected shards halt. Otherwise one wrong stored revision would stop the whole site |

**Not covered:** a lost update of which no answering server has evidence, such as a revocation just before a power failure of all servers. A member with the current directory that starts in the moment in which the stale quorum forms can be overwritten by its leader.

**Cost:** one round of calls from each member to all servers at a start and after a lost quorum. It waits up to two failure timeouts for silent servers, and at a start up to eight if more than m are silent.

**Tests:** `tests/regressions/test_rolled_back_etcd_member_loses_site.py`, `test_recovered_etcd_directory_captures_site.py`, `test_a_site_whose_etcd_directories_are_all_old_runs_halted_until_newer_ones_return`, `EtcdPolicy.StaleQuorumGivesWayToAnyOtherDirectory`, `EtcdRecoveryPolicy.ChunksOfFailedTakeoversAreNoProofButASealIs`.
