"""`admin lost-files` names only one path of an unreadable staged file that has a hard link.

Five of eight servers lose their devices, which exceeds the tolerated failures; the check is of the list.
With --control the dataset is finished first.
"""

import os
import time

from local_mount import open_mount
from operator_scenarios import SMALL_SITE, open_cluster, require_success, run_client, run_program
from verdict import IS_CONTROL, require_promise

PATHS = ["/mx/p/analysis/first", "/mx/p/analysis/second"]


def test_lost_files_omits_hard_link_of_staged_file():
    with open_cluster(*SMALL_SITE, "--sites", 1) as cluster:
        require_success(run_client(cluster, "stage", "/mx/p/analysis"))
        cluster.put_bytes(PATHS[0], os.urandom(300_000))
        with open_mount(cluster) as mount:
            require_success(run_program("ln", *map(mount.get_path, PATHS), timeout_s=20))
        if IS_CONTROL:
            require_success(run_client(cluster, "finish", "/mx/p/analysis"))
        cluster.wait_until_drained()
        servers = cluster.get_servers()[:5]
        for server in servers:  # One at a time, so that the shard logs survive. It drops the cached chunks.
            sizes = {device: device.stat().st_size for device in server.flash_devices}
            for device in sizes:
                os.truncate(device, 0)
            time.sleep(2)
            for device, size in sizes.items():
                os.truncate(device, size)
            time.sleep(3)
        for device in (device for server in servers for device in server.capacity_devices):
            os.truncate(device, 0)
        cluster.wait_for_status(
            lambda status: status["repair"]["lost_segment_count"] > 0, "a segment is lost", timeout_s=60
        )
        time.sleep(3)
        unreadable_paths = [path for path in PATHS if run_client(cluster, "get", path, "-").returncode != 0]
        listed_paths = sorted({entry["path"] for entry in cluster.run_json_lines_command("admin", "lost-files")})
        require_promise(
            set(unreadable_paths) <= set(listed_paths), f"lost-files lists {unreadable_paths}", listed_paths
        )
