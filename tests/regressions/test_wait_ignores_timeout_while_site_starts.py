"""`wait --timeout 0` takes operation_timeout and exits with 1 while the servers wait for the cluster map from etcd.

The manual gives a site that does not answer 10 s, and exit status 4. --control leaves the same servers running
instead of restarting them.
"""

import time

from guard_scenarios import open_cluster
from local_cluster import kill_servers_with_etcd_members, wait_until
from verdict import IS_CONTROL, require_promise

RUNNING_SERVER_COUNT = 2
MAX_DURATION_S = 30


def test_wait_ignores_timeout_while_site_starts():
    with open_cluster() as cluster:
        cluster.cut_wan()
        cluster.put_bytes("/mx1/p1/scan/frame", b"frame")
        servers = cluster.get_servers()
        kill_servers_with_etcd_members(servers[RUNNING_SERVER_COUNT:] if IS_CONTROL else servers)
        for server in [] if IS_CONTROL else servers[:RUNNING_SERVER_COUNT]:
            server.start_process()

        def run_wait():
            start_time = time.monotonic()
            result = cluster.run_command("wait", "/mx1/p1/scan", "--remote-safe", "--timeout=0", expected_status=None)
            return None if b"configured servers answered" in result.stderr else (result, time.monotonic() - start_time)

        result, duration_s = wait_until(run_wait, "a server accepts connections", 60)
        require_promise(
            result.returncode == 4 and duration_s < MAX_DURATION_S,
            f"exit status 4 within {MAX_DURATION_S} s",
            f"exit status {result.returncode} after {duration_s:.0f} s: {result.stderr}",
        )
