# A hung etcd learner blocks the other members' joins

**Found by:** the project's own tests, in a full run on a loaded machine.

**Symptom:** after a cold start with two swapped state directories, and a second one with two others emptied, only 4 of 7 etcd members were healthy voters after 90 s. Under load, the test failed in 2 of 14 runs, and in 2 of 15 with version 0.5.0.

**Cause,** from etcd's logs at level `info`, in the 2 of 24 runs that hung:

1. The two servers ran with each other's member ids, and counted as healthy. An etcd member receives on connections that it dials itself, so both reached the other five, but not each other. While one of them led, the other received no log entries.
2. A learner takes its member id from the member list of the first peer that replies, in the order of the URLs. That was the stale member, so the learner adopted the id that had just been removed, stored it, and exited with 0.
3. The server restarted it from that directory. With an empty log it dialed no peer, so it neither caught up nor exited, and the server held the membership lock for 120 s.

**Fix:** a server whose etcd process replies with the id of another listed member rejoins as a new member, if a quorum survives the two processes that this stops. A learner that exits after it has stored an id is removed and added again, instead of restarted.

**Cost:** a cold start from swapped directories adds one rejoin for each, and perhaps an etcd election. The retry of such a learner waits 4 failure timeouts. With three voters, swapped members keep running as they are, because a rejoin would end the quorum.

**Wrong guess:** a deadlock between etcd processes at their start. The goroutine dumps showed both hung processes past their start-up calls, waiting to publish themselves through raft.

**Failed attempt:** restarting a learner that is still "unstarted" after 15 s, and then 30 s. Of 36 runs under more load, 7 failed. It left the stale member in place, and was undone.

**Tests:** `tests/cluster/test_etcd_member_ids.py` has one for each part of the fix. `test_state_directories_swapped_between_servers_lose_nothing[cold_start]` in `tests/cluster/test_returning_hardware.py` first showed the bug.
