# `recover-etcd` failed if etcd did not start from the first directory

**Found by:** an independent test of the operator's tools, by a model that wrote none of the code. It saw this once, after all servers were killed while the first member joined a recovered cluster.

**Symptom:** the repeated command ended after 60 s with "is already recovering etcd", and the site had no quorum three minutes later.

**Cause, as read from the code:** the copy of a learner's directory never elects itself, and the server waited for it as long as the client waits in all. The client's retries queued behind the attempt, and each would have kept the member stopped for another 60 s.

**Fix:** the attempt ends when the copy exits, or after 30 s without an answer. Requests that arrive during it or just after get its error, so the command continues with the next server.

**Tests:** `test_recovery_continues_after_a_directory_from_which_etcd_does_not_start`, which uses a damaged directory. The learner's case was not reproduced.
