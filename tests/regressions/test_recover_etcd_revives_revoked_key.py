"""The only surviving etcd member lacks a revocation, and all servers restart. After `recover-etcd` the key works.

With --control the member has the revocation.
"""

import time

from core_scenarios import open_cluster
from etcd_loss_scenarios import snapshot_etcd_member
from guard_scenarios import create_key, run_with_key
from local_cluster import wait_until
from test_etcd_recovery import SITE, run_recovery
from two_site_scenarios import format_result
from verdict import IS_CONTROL, require_promise

FILE_PATH = "/mx/p1/scan/frame"


def test_recover_etcd_revives_revoked_key():
    with open_cluster(*SITE, "--failure-timeout", "1s") as cluster:
        cluster.put_bytes(FILE_PATH, b"frame")
        key = create_key(cluster, "--read", "/mx")
        if IS_CONTROL:
            cluster.run_command("key", "revoke", key["access_key"])
        time.sleep(3)  # The snapshot must have the shards' last updates, or the recovery is refused.
        restart_with_snapshot = snapshot_etcd_member(cluster)
        if not IS_CONTROL:
            cluster.run_command("key", "revoke", key["access_key"])
        restart_with_snapshot()
        recovery = run_recovery(cluster)
        assert recovery.returncode == 0, format_result(recovery)
        assert cluster.get_bytes(FILE_PATH) == b"frame"
        read = run_with_key(cluster, key, "get", FILE_PATH, "-")
        require_promise(b"was revoked" in read.stderr, "the revoked key is refused", format_result(read))
        wait_until(lambda: cluster.run_json_command("key", "list")["revoked"], "etcd has the revocation again")
