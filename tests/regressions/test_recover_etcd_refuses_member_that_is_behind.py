"""The only surviving etcd member lacks a takeover. `recover-etcd` refuses it although all other state is intact.

With --control the member has the takeover.
"""

import time

from core_scenarios import open_cluster
from etcd_loss_scenarios import snapshot_etcd_member
from test_etcd_recovery import SITE, run_recovery
from two_site_scenarios import format_result
from verdict import IS_CONTROL, require_promise


def test_recover_etcd_refuses_member_that_is_behind():
    with open_cluster(*SITE, "--failure-timeout", "1s") as cluster:
        restart_with_snapshot = None if IS_CONTROL else snapshot_etcd_member(cluster)
        cluster.stop_cluster()
        cluster.start_cluster()
        cluster.put_bytes("/mx/p1/scan/frame", b"frame")
        if IS_CONTROL:
            time.sleep(3)
            restart_with_snapshot = snapshot_etcd_member(cluster)
        restart_with_snapshot()
        recovery = run_recovery(cluster)
        require_promise(recovery.returncode == 0, "recover-etcd succeeds", format_result(recovery))
        assert cluster.get_bytes("/mx/p1/scan/frame") == b"frame"
        cluster.put_bytes("/mx/p1/scan/next", b"next")
