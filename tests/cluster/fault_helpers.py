"""Faults and checks that the fault tests share."""

import os
import shutil
import subprocess
from pathlib import Path

from local_cluster import awaits_shard_replicas, list_child_pids, wait_until

DATASET = "/tomo/p1/scan"


def store_files(cluster, prefix, file_count=4):
    files = {f"{DATASET}{index}/{prefix}": os.urandom(300_000 * index + 1) for index in range(file_count)}
    for path, content in files.items():
        cluster.put_bytes(path, content)
    return files


def assert_files_intact(cluster, files, site="primary"):
    # The copy is atomic, and a writer may still be adding to `files`.
    assert [path for path, content in dict(files).items() if cluster.get_bytes(path, site=site) != content] == []


def assert_all_cells_intact(cluster):
    report = cluster.run_json_command("verify", "/")
    assert report["file_count"] > 0 and report["damaged_cell_count"] == 0


def run_etcdctl(cluster, servers, *arguments, check):
    """Run etcdctl with JSON output against the etcd members of `servers`."""
    secrets = cluster.directory / "secrets"
    endpoints = ",".join(server.etcd_endpoint for server in servers)
    options = [f"--cacert={secrets}/ca.crt", f"--cert={secrets}/server.crt", f"--key={secrets}/server.key"]
    command = ["etcdctl", f"--endpoints={endpoints}", *options, "--write-out=json", *arguments]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, env={"PATH": os.defpath}, timeout=600)


def get_etcd_pid(server):
    (pid,) = list_child_pids(server.pid)
    return pid


def get_only_shard(cluster):
    (shard,) = cluster.run_json_lines_command("admin", "shards")
    return shard


def list_devices(cluster):
    """Return the status of each device of the primary, by id."""
    servers = cluster.run_json_command("status", "--devices")["servers"]
    return {device["id"]: device for server in servers for device in server["devices"]}


def list_chunks(cluster, path):
    """Return the chunks of the file's first segment."""
    return cluster.run_json_lines_command("admin", "locate", path)[0]["chunks"]


def wait_until_protected(cluster, down_server_count=0, failed_device_count=0):
    cluster.wait_for_status(
        lambda status: (
            status["servers_total"] - status["servers_up"] == down_server_count
            and status["failed_device_count"] == failed_device_count
            and status["servers_reconciling"] == status["degraded_segment_count"] == 0
            and not awaits_shard_replicas(status)
        ),
        "every segment is fully protected",
    )


def empty_device(device):
    """Erase the contents of a device file and keep its size."""
    size = device.stat().st_size
    os.truncate(device, 0)
    os.truncate(device, size)


def erase_state_directory(server):
    """Give a killed server an empty state directory. The old one is renamed to `erased-state`."""
    # The etcd member outlives its server by a moment, and could create files in a directory that is being emptied.
    shutil.move(server.state_directory, server.state_directory.with_name("erased-state"))
    server.state_directory.mkdir(mode=0o700)


def swap_paths(first, second):
    temporary = first.rename(first.with_name("swapping"))
    second.rename(first)
    temporary.rename(second)


def drop_flash_cache(cluster, server):
    """Replace the server's flash with blank devices, so that its drained chunks exist only on its disks."""

    def list_flash_ids():
        devices = list_devices(cluster).values()
        return {entry["id"] for entry in devices if Path(entry["path"]) in server.flash_devices and not entry["failed"]}

    old_ids = list_flash_ids()
    for device in server.flash_devices:
        empty_device(device)
    wait_until(lambda: len(list_flash_ids() - old_ids) == len(server.flash_devices), "the blank flash is attached")
