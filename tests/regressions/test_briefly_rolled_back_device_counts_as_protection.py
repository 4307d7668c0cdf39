"""A flash device returns to its contents from just before a close. The file keeps its full margin without that cell.

Other writes follow the rollback before the next check of the device. With --control the device is not
rolled back.
"""

import os
import time

from core_scenarios import open_cluster
from local_cluster import copy_sparse, pause_servers
from verdict import IS_CONTROL, require_promise

# A stripe has a chunk on every server, and the drain, which would read the cell, takes minutes.
SITE = ("--sites", 1, "--servers", 7, "--code", "4+3", "--shards", 1, "--flash-size", "32MiB", "--drain-rate", "10kB/s")
FILE_PATH = "/mx/p1/scan/frame"
DETECTION_TIMEOUT_S = 6


def write_other_files(cluster, name):
    """Give each flash device a newer block, which is the one that the server checks."""
    paths = [f"/mx/p1/other{index}/{name}" for index in range(6)]
    for command in [cluster.start_command("put", __file__, path) for path in paths]:
        command.wait(60)


def write_with_rollback(cluster, server):
    write_other_files(cluster, "before")
    time.sleep(3)
    backups = {device: device.with_name(f"{device.name}.backup") for device in server.flash_devices}
    for device, backup in backups.items():
        copy_sparse(device, backup)
    cluster.put_bytes(FILE_PATH, os.urandom(400_000))
    with pause_servers([server]):
        for device, backup in () if IS_CONTROL else backups.items():
            copy_sparse(backup, device)
    write_other_files(cluster, "after")


def test_briefly_rolled_back_device_counts_as_protection():
    with open_cluster(*SITE) as cluster:
        (shard,) = cluster.run_json_lines_command("admin", "shards")
        replica_names = {replica["server"] for replica in shard["replicas"]}
        write_with_rollback(cluster, next(item for item in cluster.get_servers() if item.name not in replica_names))
        time.sleep(DETECTION_TIMEOUT_S)
        margin = cluster.run_json_command("stat", FILE_PATH)["margin"]
        damaged_cell_count = cluster.run_json_command("verify", FILE_PATH)["damaged_cell_count"]
        require_promise(
            margin < 3 or damaged_cell_count == 0,
            "margin=3 only without a damaged cell",
            f"margin={margin}, damaged_cell_count={damaged_cell_count}",
        )
