# A hung etcd learner blocks the other members' joins (open)

**Found by:** the project's own tests, in a full run on a loaded machine.

**Symptom:** after two cold starts within a second, and with two emptied state directories, only 4 of 7 etcd members were healthy voters after 90 s. Under load, the test failed in 2 of 14 runs, and in 2 of 15 with version 0.5.0.

**Cause, traced in part:** the learner's first process exits with 0. In the one cluster that was inspected, the second stayed "unstarted" and answered nothing, and so did one voter after its cold start. The joining server renews the membership lock for up to 120 s, so no other can rejoin. Why the two processes hang, and whether the site recovers after those 120 s, is unknown.

**Failed attempt:** restarting a learner that is still "unstarted" after 15 s, and then 30 s. Of 36 runs under more load, 7 failed, 6 of them without any restart; 3 recovered after two restarts. It was undone.

**Left to try:** release the lock after a learner's failed start, so that the hung voter can rejoin first.

**Test:** `test_state_directories_swapped_between_servers_lose_nothing[cold_start]` in `tests/cluster/test_returning_hardware.py`. Only this error of its last start is an expected failure; its limits and assertions are unchanged.
