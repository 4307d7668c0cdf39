"""Idle S3 connections, fewer than s3_max_connections, take all descriptors of the servers and stop native writes."""

import contextlib
import resource
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from local_cluster import PALDERA, open_new_cluster
from stress_scenarios import SMALL_CLUSTER_OPTIONS
from verdict import IS_CONTROL, require_promise

DESCRIPTOR_LIMIT = 1024
CONNECTION_COUNT = 100 if IS_CONTROL else 1100  # For each gateway. s3_max_connections is 8192.
PUT_TIMEOUT_S = 12


def limit_descriptors() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))


def test_s3_connections_exhaust_descriptors():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    options = [f"{name}={value}" for name, value in SMALL_CLUSTER_OPTIONS.items()]
    with tempfile.TemporaryDirectory(prefix="paldera-") as root, open_new_cluster(Path(root, "cluster")) as cluster:
        command = [PALDERA, "cluster", "up", cluster.directory, "--sites=1", *options]
        subprocess.run(command, check=True, capture_output=True, timeout=120, preexec_fn=limit_descriptors)
        cluster.put_bytes("/mx1/p1/scan/first", b"first")
        with contextlib.ExitStack() as connections:
            for server in cluster.get_servers():
                host, _, port = server.s3_endpoint.partition("//")[2].partition(":")
                for _ in range(CONNECTION_COUNT):
                    connection = connections.enter_context(socket.socket())
                    connection.setblocking(False)
                    connection.connect_ex((host, int(port)))
            time.sleep(2)
            try:
                cluster.put_bytes("/mx1/p1/scan/second", b"second", timeout_s=PUT_TIMEOUT_S)
                is_saved = True
            except (subprocess.TimeoutExpired, RuntimeError) as error:
                print(str(error).strip().splitlines()[-1])
                is_saved = False
        exhausted_count = sum("Too many open files" in server.read_log() for server in cluster.get_servers())
        require_promise(
            is_saved and exhausted_count == 0,
            f"a native put succeeds within {PUT_TIMEOUT_S} s, and no server runs out of descriptors",
            f"saved={is_saved}, {exhausted_count} servers out of descriptors",
        )
