"""One server with the volumes of a former installation replaces the current site's shard records and replicas.

As in test_server_of_former_site_stops_etcd.py, a restart makes that server force a new etcd cluster from the former
installation's directory. The operator ends the outage by restarting the site without it. When it starts again, it is
a quorum by itself, becomes the manager, and passes its higher revisions to the running replicas. The shards then halt,
also after it has been erased. With --control it does not start again before it is erased.
"""

import collections
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import copy_sparse
from operator_scenarios import open_cluster, run_client, start_server, stop_server, wait_until_protected
from two_site_scenarios import SMALL_DEVICES, SMALL_SITES, empty_device, erase_site
from verdict import IS_CONTROL, require_promise

PATHS = [f"/mx/p1/scan{index}/frame" for index in range(8)]


def stop_servers(cluster, names):
    for name in names:
        stop_server(cluster, name, signal.SIGTERM)


def start_servers(cluster, names):
    for name in names:
        start_server(cluster, name)


def count_read_outcomes(cluster, contents, timeout_s):
    def read_outcome(path):
        result = run_client(cluster, "get", path, "-", timeout_s=timeout_s)
        if result.returncode != 0:
            return f"exit status {result.returncode}"
        return "intact" if result.stdout == contents[path] else "other bytes"

    with ThreadPoolExecutor(len(contents)) as pool:
        return dict(collections.Counter(pool.map(read_outcome, contents)))


def test_server_of_former_site_captures_shards():
    with open_cluster(*SMALL_SITES, *SMALL_DEVICES, "--sites", 1) as cluster:
        servers = cluster.get_servers()
        former_server = servers[1]
        names = [server.name for server in servers]
        other_names = [name for name in names if name != former_server.name]
        # Each restart raises the revisions and epochs of the former installation, as its longer life would.
        for restart_index in range(8):
            for index in range(8):
                cluster.put_bytes(f"/former/p1/scan{index}/frame{restart_index}", os.urandom(1000))
            stop_servers(cluster, names)
            start_servers(cluster, names)
            wait_until_protected(cluster)
        stop_servers(cluster, names)
        server_directory = former_server.state_directory.parent
        former_directory = cluster.directory / "former-server"
        copy_sparse(server_directory, former_directory)
        erase_site(cluster, "primary")

        start_servers(cluster, names)
        wait_until_protected(cluster)
        contents = {path: os.urandom(1000) for path in PATHS}
        for path, content in contents.items():
            cluster.put_bytes(path, content)
        stop_servers(cluster, names)
        shutil.rmtree(server_directory)
        former_directory.rename(server_directory)
        start_servers(cluster, names)
        time.sleep(20)
        stop_servers(cluster, names)
        start_servers(cluster, other_names)
        time.sleep(10)
        print("without the former server:", count_read_outcomes(cluster, contents, 30))

        if not IS_CONTROL:
            start_servers(cluster, [former_server.name])
            time.sleep(25)
            print("beside the former server:", count_read_outcomes(cluster, contents, 5))
            print("ls /:", run_client(cluster, "ls", "/", timeout_s=5).stdout)
            stop_servers(cluster, [former_server.name])
        stop_servers(cluster, other_names)
        shutil.rmtree(former_server.state_directory)
        former_server.state_directory.mkdir()
        for device in former_server.devices:
            empty_device(device)
        start_servers(cluster, names)
        time.sleep(5)
        outcomes = count_read_outcomes(cluster, contents, 30)
        log_lines = [line for line in servers[0].read_log().splitlines() if "is halted" in line]
        require_promise(set(outcomes) == {"intact"}, "all files are intact", f"{outcomes}; {log_lines[-1:]}")
