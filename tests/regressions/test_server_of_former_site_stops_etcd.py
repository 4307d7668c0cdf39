"""One server with the volumes of a former installation makes the current site's etcd count as stale.

A site is erased and created again from the same site.toml. One server then starts with its former state directory and
devices, and waits, as documented. At the next start of the site, the etcd members take its shard revisions for lost
updates and stop. With --control that server stays down, which the site tolerates.
"""

import os
import shutil
import signal
import time

from local_cluster import copy_sparse
from operator_scenarios import open_cluster, run_client, start_server, stop_server, wait_until_protected
from two_site_scenarios import SMALL_DEVICES, SMALL_SITES, erase_site
from verdict import IS_CONTROL, require_promise


def stop_servers(cluster, names):
    for name in names:
        stop_server(cluster, name, signal.SIGTERM)


def start_servers(cluster, names):
    for name in names:
        start_server(cluster, name)


def test_server_of_former_site_stops_etcd():
    with open_cluster(*SMALL_SITES, *SMALL_DEVICES, "--sites", 1) as cluster:
        servers = cluster.get_servers()
        names = [server.name for server in servers]
        # Each restart raises the revisions of the former installation, as its longer life would.
        for _ in range(3):
            stop_servers(cluster, names)
            start_servers(cluster, names)
            wait_until_protected(cluster)
        stop_servers(cluster, names)
        server_directory = servers[1].state_directory.parent
        former_directory = cluster.directory / "former-server"
        copy_sparse(server_directory, former_directory)
        erase_site(cluster, "primary")

        start_servers(cluster, names)
        wait_until_protected(cluster)
        content = os.urandom(1000)
        cluster.put_bytes("/mx/p1/scan/frame", content)
        stop_servers(cluster, names)
        shutil.rmtree(server_directory)
        former_directory.rename(server_directory)
        start_servers(cluster, [name for name in names if name != servers[1].name or not IS_CONTROL])
        time.sleep(15)
        result = run_client(cluster, "get", "/mx/p1/scan/frame", "-", timeout_s=70)
        log_lines = [line for line in servers[0].read_log().splitlines() if "lost updates" in line]
        require_promise(
            result.stdout == content,
            "the file is readable while one server of a former installation waits",
            f"exit status {result.returncode}: {result.stderr[:200]!r}; {log_lines[:1]}",
        )
