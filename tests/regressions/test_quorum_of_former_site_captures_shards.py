"""Two servers of a former installation have an etcd quorum of their own, and start beside the site that replaced it.

The first is the only voter, as after `admin recover-etcd`. With --control they stay down.
"""

import os
import shutil
import time

from local_cluster import copy_sparse, kill_servers_with_etcd_members
from operator_scenarios import open_cluster, run_client, wait_until_protected
from test_server_of_former_site_captures_shards import PATHS, count_read_outcomes, start_servers, stop_servers
from two_site_scenarios import SMALL_DEVICES, SMALL_SITES, erase_site
from verdict import IS_CONTROL, require_promise


def stop_with_single_etcd_voter(cluster, servers):
    """Leave the first server with a quorum. The others cannot rejoin, because their write probe is a directory."""
    kill_servers_with_etcd_members(servers)
    for server in servers[1:]:
        shutil.rmtree(server.state_directory / "etcd", ignore_errors=True)
        (server.state_directory / "etcd-write-probe").mkdir()
    for server in servers:
        server.start_process()
    deadline = time.monotonic() + 60
    while (recovery := run_client(cluster, "admin", "recover-etcd", "--yes")).returncode != 0:
        assert time.monotonic() < deadline, recovery.stderr
        time.sleep(1)
    for index in range(8):
        cluster.put_bytes(f"/former/p1/scan{index}/frame", b"former")
    cluster.stop_cluster()


def test_quorum_of_former_site_captures_shards():
    with open_cluster(*SMALL_SITES, *SMALL_DEVICES, "--sites", 1) as cluster:
        servers = cluster.get_servers()
        names = [server.name for server in servers]
        # Each restart raises the revisions and epochs of the former installation, as its longer life would.
        for _ in range(6):
            cluster.stop_cluster()
            cluster.start_cluster()
        stop_with_single_etcd_voter(cluster, cluster.get_servers())
        for server in servers[:2]:
            copy_sparse(server.state_directory.parent, cluster.directory / f"former-{server.name}")
        erase_site(cluster, "primary")

        start_servers(cluster, names)
        wait_until_protected(cluster)
        contents = {path: os.urandom(1000) for path in PATHS}
        for path, content in contents.items():
            cluster.put_bytes(path, content)
        stop_servers(cluster, names[:2])
        for server in servers[:2]:
            shutil.rmtree(server.state_directory.parent)
            (cluster.directory / f"former-{server.name}").rename(server.state_directory.parent)
        if not IS_CONTROL:
            start_servers(cluster, names[:2])
        time.sleep(70)  # Exceeds the unconditional cold start, which follows 120 failure timeouts.
        outcomes = count_read_outcomes(cluster, contents, 30)
        print(servers[0].read_log()[-1500:])
        require_promise(set(outcomes) == {"intact"}, "all files are intact", outcomes)
