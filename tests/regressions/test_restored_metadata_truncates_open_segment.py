"""Old metadata truncates the segments that it has as open, so restoring the newer metadata does not help.

As in tests/cluster/test_quarantine.py, "metadata" is the state directories and the flash devices; the disks stay.
Unlike there, the old copy is a crash-consistent snapshot that was taken while a dataset was being written.
With --control the old copy is taken after the first file's segment was sealed.
"""

import os
import shutil
import signal
import time

from core_scenarios import open_cluster
from local_cluster import copy_sparse, list_child_pids
from site_checks import read_files, set_operation_timeout
from verdict import IS_CONTROL, require_promise

DATASET = "/tomo/p1/scan"


def list_metadata_paths(server):
    return [server.state_directory, *server.flash_devices]


def save_metadata(servers, name):
    for server in servers:
        (directory := server.state_directory.with_name(name)).mkdir()
        for path in list_metadata_paths(server):
            copy_sparse(path, directory / path.name)


def start_with_metadata(cluster, name):
    cluster.stop_cluster()
    for server in cluster.get_servers():
        shutil.rmtree(server.state_directory)
        for path in list_metadata_paths(server):
            copy_sparse(server.state_directory.with_name(name) / path.name, path)
    cluster.start_cluster()


def count_flash_chunks(cluster):
    servers = cluster.run_json_command("status", "--devices")["servers"]
    return sum(device["chunk_count"] for server in servers for device in server["devices"] if device["tier"] == "flash")


def get_segment_id(cluster, path):
    return cluster.run_json_lines_command("admin", "locate", path)[0]["segment"]


def test_restored_metadata_truncates_open_segment():
    options = ("--sites", 1, "--servers", 7, "--code", "4+3", "--flash-size", "32MiB", "--disk-size", "256MiB")
    # The long failure timeout keeps the segment open during the snapshot, which is not instantaneous here.
    with open_cluster(*options, "--shards", 1, "--failure-timeout", "5s") as cluster:
        set_operation_timeout(cluster, "30s")
        servers = cluster.get_servers()
        files = {f"{DATASET}/{name}": os.urandom(100_000) for name in ("old", "new")}
        cluster.put_bytes(f"{DATASET}/old", files[f"{DATASET}/old"])
        if IS_CONTROL:
            cluster.wait_until_drained()
        pids = [pid for server in servers for pid in (server.pid, *list_child_pids(server.pid))]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            save_metadata(servers, "old")
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        cluster.put_bytes(f"{DATASET}/new", files[f"{DATASET}/new"])
        if not IS_CONTROL and len({get_segment_id(cluster, path) for path in files}) != 1:
            raise RuntimeError("the two files are in different segments")
        cluster.wait_until_drained()
        # Later ingest evicts the drained chunks from flash.
        for index in range(12):
            cluster.put_bytes(f"/tomo/p1/other/frame{index}", os.urandom(24 << 20))
        cluster.wait_until_drained()
        cluster.stop_cluster()
        save_metadata(servers, "new")

        start_with_metadata(cluster, "old")
        time.sleep(25)
        start_with_metadata(cluster, "new")
        time.sleep(5)
        outcomes = read_files(cluster, files)
        lost_files = cluster.run_command("admin", "lost-files").stdout.decode().split("\n")[:3]
    is_bug_shown = set(outcomes.values()) != {"intact"}
    require_promise(
        not is_bug_shown, "both files intact after the newer metadata is back", f"{outcomes}; lost-files: {lost_files}"
    )
