"""North serves a key below a link that exists only at the primary, and marks it REPLICA, although the primary says
PENDING and North, once promoted, would not have the key. --control reads a staged file through a --proxy-reads key
instead.
"""

import os

from guard_scenarios import create_key, open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from s3_scenarios import get_admin_key, get_endpoint, send_request
from verdict import IS_CONTROL, require_promise


def test_north_calls_unreplicated_link_replica():
    with open_cluster() as cluster:
        cluster.run_command("mkdir", "/mx1")
        cluster.put_bytes("/mx1/p1/scan7/f1", b"frame")
        cluster.run_command("wait", "--remote-safe", "/mx1")
        cluster.run_command("stage", "/mx1/p1/work")
        cluster.put_bytes("/mx1/p1/work/fit.dat", b"fit")
        with open_mount(cluster) as mount:
            os.symlink("../scan7", mount.get_path("/mx1/p1/work/raw"))
        key, endpoint = create_key(cluster, "--read", "/mx1", "--proxy-reads"), get_endpoint(cluster, "north")
        wait_until(lambda: send_request(endpoint, key, "HEAD", "/mx1")[0] == 200, "North has the key")
        path = "/mx1/p1/work/fit.dat" if IS_CONTROL else "/mx1/p1/work/raw/f1"
        north_status = send_request(endpoint, key, "HEAD", path)[1].get("x-amz-replication-status")
        primary_status = send_request(get_endpoint(cluster), get_admin_key(cluster), "HEAD", path)[1].get(
            "x-amz-replication-status"
        )
        require_promise(
            north_status != "REPLICA", "not REPLICA at North", f"North {north_status}, primary {primary_status}"
        )
