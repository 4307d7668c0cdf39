# An interrupted rolling restart could not be resumed

**Found by** an independent test of the operator's tools, by a model that wrote none of the code.

**How it showed.** After SIGINT, a repeated `admin restart --if-changed` skipped the restarted server as current, and was refused the maintenance of the next one.

**Cause.** The skipped server was still in the first command's maintenance.

**Fix.** For a current server in maintenance whose claimed restart belongs to an earlier process, the command waits for its recovery and ends the maintenance. A maintenance without a restart is the operator's own, and continues.

**Cost.** The repetition does not know how many etcd members were healthy before the first command, so it does not wait for that server's member; the next maintenance is refused until it is safe.

**Tests.** `test_interrupted_restart_cannot_be_resumed.py`.
