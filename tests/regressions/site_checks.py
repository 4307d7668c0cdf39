"""Reads the state of one site and of its etcd members, and damages their files."""

import base64
import collections
import json
import os
import subprocess
import time

from local_cluster import awaits_shard_replicas, is_process_running


def set_operation_timeout(cluster, timeout):
    path = cluster.get_client_config()
    path.write_text(f'operation_timeout = "{timeout}"\n' + path.read_text())


def wait_until_protected(cluster, timeout_s=90):
    def is_protected(status):
        return (
            status["servers_up"] == status["servers_total"]
            and status["shards_available"] == status["shards_total"]
            and status["servers_reconciling"] == status["degraded_segment_count"] == status["failed_device_count"] == 0
            and not awaits_shard_replicas(status)
        )

    return cluster.wait_for_status(is_protected, "all servers are up and no segment is degraded", timeout_s=timeout_s)


def find_offsets(content, pattern):
    offsets = []
    while (offset := content.find(pattern, offsets[-1] + 1 if offsets else 0)) >= 0:
        offsets.append(offset)
    return offsets


def flip_bits(path, offset, mask):
    with open(path, "r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ mask]), offset)


def count_outcomes(cluster, files, timeout_s):
    """Read `files` until all are intact or `timeout_s` has passed, and return the count of each outcome."""
    deadline = time.monotonic() + timeout_s
    while set((outcomes := read_files(cluster, files)).values()) != {"intact"} and time.monotonic() < deadline:
        time.sleep(1)
    return dict(collections.Counter(outcomes.values()))


def read_files(cluster, files):
    """Return the outcome of `get` for each path of `files`: "intact", "wrong bytes" or "exit status N"."""
    processes = {path: cluster.start_command("get", path, "-", stderr=subprocess.DEVNULL) for path in files}
    outcomes = {}
    for path, process in processes.items():
        output = process.communicate(timeout=90)[0]
        if process.returncode != 0:
            outcomes[path] = f"exit status {process.returncode}"
        else:
            outcomes[path] = "intact" if output == files[path] else "wrong bytes"
    return outcomes


def run_etcdctl(cluster, server, *arguments):
    """Return the JSON output of a read-only etcdctl command against the member of `server`, or None if it fails."""
    secrets = cluster.directory / "secrets"
    options = [f"--cacert={secrets}/ca.crt", f"--cert={secrets}/server.crt", f"--key={secrets}/server.key"]
    timeouts = ["--dial-timeout=1s", "--command-timeout=2s"]
    command = ["etcdctl", f"--endpoints={server.etcd_endpoint}", *options, *timeouts, "--write-out=json", *arguments]
    result = subprocess.run(command, capture_output=True, env={"PATH": os.defpath}, timeout=30)
    return json.loads(result.stdout) if result.returncode == 0 else None


def read_etcd_value(cluster, server, key):
    return base64.b64decode(run_etcdctl(cluster, server, "get", key)["kvs"][0]["value"])


def list_exited_servers(cluster):
    return [server for server in cluster.get_all_servers() if not is_process_running(server.pid)]
