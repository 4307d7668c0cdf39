"""North refuses `directory/` of an unreplicated directory to a key with --proxy-reads, so s3fs-fuse reports ENOENT."""

import os

from client_scenarios import open_cluster
from local_cluster import wait_until
from s3_scenarios import get_endpoint, send_request
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"


def test_north_does_not_proxy_directory_marker():
    with open_cluster("--wan-rate=200kB/s") as (cluster, _):
        key = cluster.run_json_command("key", "create", "--read", DATASET, "--proxy-reads")
        endpoint = get_endpoint(cluster, "north")
        wait_until(lambda: send_request(endpoint, key, "GET", "/")[0] == 200, "North accepts the key")
        cluster.put_bytes(f"{DATASET}/large", os.urandom(0 if IS_CONTROL else 60_000_000))
        cluster.put_bytes(f"{DATASET}/directory/frame", b"frame")

        def fetch_status(name):
            """A busy WAN can delay the primary's answer, which North reports with another message."""
            status, fields, _ = send_request(endpoint, key, "HEAD", f"{DATASET}/{name}")
            return "unreachable" not in fields.get("x-paldera-error-message", "") and status

        names = ("directory/", "directory/frame/", "absent/")
        statuses = [wait_until(lambda: fetch_status(name), f"North answers for {name}") for name in names]
        require_promise(statuses == [200, 404, 404], "the primary's answers", statuses)
