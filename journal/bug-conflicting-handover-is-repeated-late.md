# A handover that conflicted with the leader's own update was repeated after 10 s

`SlowServerTest.LosesItsWritesAndShardsUntilItRecovers` began to fail for slow flash: 5 s after its recovery, the server led one of its two shards.

**Wrong guess.** The commits since the last pass were suspected. They had only shifted the simulator's timing, and the revert of an unrelated change made the test pass again. The debug log of the failing commit showed a takeover of the shard that began and never ended.

**Cause.** A leader asks the preferred server to take over at most once in 20 failure timeouts. That server swaps the shard's record at the revision of the request. If the leader updates the record meanwhile, the swap fails with a conflict, and nobody repeats it. A slow leader could keep its shard in the same way.

**Fix.** An update of the record by the leader ends the interval, since it makes an outstanding request void. Repeating the swap in the candidate was rejected: it would act on a request that the leader may no longer want.

**Cost.** A preferred server that cannot reach etcd gets one request for each update of the record. Its failed swaps do not disturb the leader.

**Tests.** `ShardHostTest.RepeatsAHandoverThatConflictedWithTheLeadersUpdate`. With the fix alone, the first test passes at the commit where it failed.
