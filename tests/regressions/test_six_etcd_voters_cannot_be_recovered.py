"""A site that shrinks from seven servers to six keeps six etcd voters, but `recover-etcd` counts five.

After the loss of three etcd directories there is no quorum, and the recovery is refused because "the servers restore
the quorum by themselves". With --control the site starts with six servers, and so with five voters.
"""

import shutil
import time

from core_scenarios import list_etcd_servers, open_cluster
from local_cluster import kill_servers_with_etcd_members
from operator_scenarios import describe_result, run_client
from verdict import IS_CONTROL, require_promise

SITE_OPTIONS = ("--sites", 1, "--code", "3+3", "--disks-per-server", 1, "--shards", 2)
DEVICE_OPTIONS = ("--flash-size", "64MiB", "--disk-size", "256MiB")
FILE_PATH = "/mx/p1/scan/frame"
RECOVERY_TIMEOUT_S = 80  # Exceeds the unconditional cold start, which follows 120 failure timeouts.


def remove_last_server(cluster):
    name = cluster.get_servers()[-1].name
    cluster.run_command("admin", "server", "evacuate", name, "--wait", "--timeout", 100)
    cluster.run_command("admin", "server", "remove", name)
    config_path = cluster.get_site_config()
    sections = config_path.read_text().split("[[servers]]")
    config_path.write_text("[[servers]]".join(section for section in sections if f'name = "{name}"' not in section))
    cluster.run_command("admin", "reload")


def test_six_etcd_voters_cannot_be_recovered():
    with open_cluster(*SITE_OPTIONS, *DEVICE_OPTIONS, "--servers", 6 if IS_CONTROL else 7) as cluster:
        cluster.put_bytes(FILE_PATH, b"frame")
        if not IS_CONTROL:
            remove_last_server(cluster)
        time.sleep(3)
        print("voter_count", len(cluster.run_json_lines_command("admin", "etcd-members")))
        servers = cluster.get_servers()[:6]
        damaged_servers = list_etcd_servers(cluster)[:3]
        kill_servers_with_etcd_members(servers)
        for server in damaged_servers:
            shutil.rmtree(server.state_directory / "etcd")
        for server in servers:
            server.start_process()

        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            time.sleep(3)
            recovery = run_client(cluster, "admin", "recover-etcd", "--yes", timeout_s=40)
            if recovery.returncode == 0 or b"has a quorum" in recovery.stderr or time.monotonic() > deadline:
                break
        read = run_client(cluster, "get", FILE_PATH, "-", timeout_s=20)
        require_promise(
            read.stdout == b"frame",
            "the site recovers its etcd quorum and serves the file",
            f"recover-etcd: {describe_result(recovery)}; get: {describe_result(read)}",
        )
