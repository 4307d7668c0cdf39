"""Seven servers on six hosts at m = 3: one host has two of the seven etcd members.

Its crash and two simultaneous failures of state directories stop the site, which keeps its data with "any host and
2 disks".
With --control a host with one server crashes.
"""

import contextlib
import time

from core_scenarios import fail_file_system, open_cluster, open_state_file_system
from local_cluster import kill_servers, wait_until
from operator_scenarios import describe_result, run_client
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

SITE_OPTIONS = ("--sites", 1, "--servers", 7, "--code", "2+3", "--disks-per-server", 1, "--shards", 4)
DEVICE_OPTIONS = ("--flash-size", "64MiB", "--disk-size", "256MiB")
HOST_NAMES = ("a", "b", "c", "d", "e", "f", "a")
SPREAD_TIMEOUT_S = 30
FILE_PATH = "/mx/p1/scan/frame"


def assign_hosts(cluster):
    config_path = cluster.get_site_config()
    lines = [line for line in config_path.read_text().splitlines() if not line.startswith("host =")]
    for server, host_name in zip(cluster.get_servers(), HOST_NAMES):
        lines.insert(lines.index(f'name = "{server.name}"') + 1, f'host = "{host_name}"')
    config_path.write_text("\n".join(lines) + "\n")
    cluster.run_command("admin", "reload")


def check_host_crash_after_directory_failures(wait_before_crash):
    with open_cluster(*SITE_OPTIONS, *DEVICE_OPTIONS) as cluster, contextlib.ExitStack() as stack:
        assign_hosts(cluster)
        cluster.stop_cluster()
        for server in cluster.get_servers()[1:3]:
            stack.enter_context(open_state_file_system(cluster, server))
        cluster.start_cluster()
        time.sleep(10)
        cluster.wait_until_settled()
        cluster.put_bytes(FILE_PATH, b"frame")
        wait_until(
            lambda: b"any host and 2 disks" in cluster.run_command("status").stdout,
            "the shards are spread over the new hosts",
            SPREAD_TIMEOUT_S,
        )
        servers = cluster.get_servers()
        for server in servers[1:3]:
            fail_file_system(server.state_directory)
        wait_before_crash(cluster)
        crashed_host = "d" if IS_CONTROL else "a"
        kill_servers([server for server, host in zip(servers, HOST_NAMES) if host == crashed_host])
        results = [run_client(cluster, "get", FILE_PATH, "-", timeout_s=20)]
        results.append(run_client(cluster, "put", "-", "/mx/p1/next/frame", stdin=b"next", timeout_s=20))
        is_available = all(result.returncode == 0 for result in results)
        require_promise(is_available, "get and put succeed", list(map(describe_result, results)))


@intermittent_known_issue
def test_shared_hosts_lose_etcd_quorum():
    check_host_crash_after_directory_failures(lambda cluster: None)
