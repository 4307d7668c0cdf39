"""Measures the uploads and downloads of one S3 gateway with curl: python3 tools/measure_gateway.py [CLUSTER_OPTION...]

Use --tls for HTTPS, and TMPDIR=/dev/shm for devices in memory. Every object is compared after the timed downloads.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from benchmark import prefault_memory
from local_cluster import LocalCluster, open_temporary_cluster

CLUSTER_OPTIONS = {"--sites": "1", "--servers": "5", "--code": "2+3", "--flash-size": "1GiB", "--disk-size": "1GiB"}
CONNECTION_COUNT = 16
OBJECTS_PER_CONNECTION = 32
OBJECT_BYTES = 2 << 20


def start_curl(cluster: LocalCluster, index: int, *options: object, stdout: int) -> subprocess.Popen[bytes]:
    description = cluster.read_description()
    url = f"{cluster.get_servers()[0].s3_endpoint}/mx1/p1/scan{index}/[1-{OBJECTS_PER_CONNECTION}]"
    command = ["curl", "--silent", "--show-error", "--fail", "--fail-early", "--noproxy", "*", "--config", "-"]
    command += ["--cacert", description["ca_file"], "--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "Expect:"]
    command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *map(str, options), url]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=stdout)
    assert process.stdin is not None
    with process.stdin:
        process.stdin.write(f'user = "{description["access_key"]}:{description["secret_key"]}"\n'.encode())
    return process


def read_gateway_cpu_s(pid: int) -> tuple[float, float]:
    """Return the CPU time of the gateway's own loop, and of all its threads, which have a higher nice value."""
    own_loop_s = total_s = 0.0
    for task in Path(f"/proc/{pid}/task").iterdir():
        if os.getpriority(os.PRIO_PROCESS, int(task.name)) > os.getpriority(os.PRIO_PROCESS, pid):
            cpu_s = int((task / "schedstat").read_text().split()[0]) / 1e9
            total_s += cpu_s
            own_loop_s += cpu_s if (task / "comm").read_text() == "s3-gateway\n" else 0
    return own_loop_s, total_s


def measure_transfers(cluster: LocalCluster, *options: object) -> dict[str, float]:
    pid = cluster.get_servers()[0].pid
    start_time, start_cpu_s = time.monotonic(), read_gateway_cpu_s(pid)
    processes = [start_curl(cluster, index, *options, stdout=subprocess.DEVNULL) for index in range(CONNECTION_COUNT)]
    if any([process.wait() for process in processes]):
        raise RuntimeError("a transfer has failed")
    duration_s, end_cpu_s = time.monotonic() - start_time, read_gateway_cpu_s(pid)
    gigabytes = CONNECTION_COUNT * OBJECTS_PER_CONNECTION * OBJECT_BYTES / 1e9
    return {
        "gb_per_s": round(gigabytes / duration_s, 2),
        "own_loop_cpu_s_per_gb": round((end_cpu_s[0] - start_cpu_s[0]) / gigabytes, 2),
        "gateway_cpu_s_per_gb": round((end_cpu_s[1] - start_cpu_s[1]) / gigabytes, 2),
    }


def compare_objects(cluster: LocalCluster, content: bytes) -> None:
    for index in range(CONNECTION_COUNT):
        with start_curl(cluster, index, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            if any(process.stdout.read(OBJECT_BYTES) != content for _ in range(OBJECTS_PER_CONNECTION)):
                raise RuntimeError(f"an object of connection {index} differs from its upload")


def main() -> None:
    with open_temporary_cluster(CLUSTER_OPTIONS, sys.argv[1:]) as cluster:
        cluster.stop_cluster()
        cluster.replace_setting("primary", "s3_read_rate", "0B/s")
        # In this session, they share its scheduling group, so the kernel does not limit each server to one share.
        for server in cluster.get_servers():
            server.start_process(is_detached=False)
        cluster.wait_for_status(lambda status: status["servers_reconciling"] == 0, "all servers have reconciled")
        cluster.start_cluster()  # Records the new process ids.
        prefault_memory(6 << 30)
        content, path = os.urandom(OBJECT_BYTES), cluster.directory / "object"
        path.write_bytes(content)
        figures = {"put": measure_transfers(cluster, "--upload-file", path), "get": measure_transfers(cluster)}
        compare_objects(cluster, content)
        print(json.dumps({**figures, "load_average": round(os.getloadavg()[0])}))


if __name__ == "__main__":
    main()
