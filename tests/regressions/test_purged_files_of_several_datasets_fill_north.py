"""North fills up with files that the primary had already purged, if they lie in several datasets.

Each dataset's backlog is below half of North's free capacity, and their sum exceeds it. Each kept frame is held back
and precedes the purge events. --control: the kept frames are written after the purge.
"""

import os
import random

from two_site_scenarios import CODE_4_3_SITES, erase_site, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

DEVICES = ("--flash-size", "64MiB", "--disk-size", "256MiB")
NORTH_DISK_BYTES = 64 << 20
FRAME_BYTES = 8_000_000
DATASETS = [f"/b/p/scan{index}" for index in range(4)]
PURGED_PATHS = [f"{dataset}/frame{index}" for dataset in DATASETS for index in range(6)]


def put_kept_frames(cluster):
    for dataset in DATASETS:
        cluster.put_bytes(f"{dataset}/kept", random.randbytes(4 * FRAME_BYTES))


def test_purged_files_of_several_datasets_fill_north():
    with open_cluster("--wan-rate", "20MB/s", base_options=CODE_4_3_SITES + DEVICES) as (cluster, _):
        cluster.kill_site("north")
        erase_site(cluster, "north")
        for server in cluster.get_servers("north"):
            os.truncate(server.capacity_devices[0], NORTH_DISK_BYTES)
        cluster.start_cluster()
        for dataset in DATASETS:
            cluster.put_bytes(f"{dataset}/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.cut_wan()
        for path in PURGED_PATHS:
            cluster.put_bytes(path, random.randbytes(FRAME_BYTES))
        if not IS_CONTROL:
            put_kept_frames(cluster)
        cluster.run_command("rm", *PURGED_PATHS)
        cluster.run_command("admin", "purge", "--yes", "/")
        if IS_CONTROL:
            put_kept_frames(cluster)
        cluster.heal_wan()
        wait = try_command(cluster, "wait", "/", "--remote-safe", "--timeout", 120, timeout_s=150)
        findings = [finding["text"] for finding in cluster.get_status("north")["findings"]]
        require_promise(
            wait.returncode == 0,
            "the only live data, 128 MB, becomes remote-safe at a North of 188 MB within 120 s",
            f"wait exits with {wait.returncode}; North's findings: {findings}",
        )
