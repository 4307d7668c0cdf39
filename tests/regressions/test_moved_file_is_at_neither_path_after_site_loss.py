"""A remote-safe file is moved to a dataset with a backlog. North gets only the deletion, and the primary is lost.

With --control the target dataset has no backlog, and the move replicates before the loss.
"""

import os
import subprocess

from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from two_site_scenarios import (
    format_result,
    list_entries,
    lose_primary,
    open_cluster,
    try_command,
    wait_until_remote_safe,
)
from verdict import IS_CONTROL, require_promise

SOURCE_PATH = "/mx/p1/incoming/frame"
TARGET_PATH = "/mx/p1/sorted/frame"
# 150 s of the WAN's rate.
BACKLOG_BYTES = 30_000_000


def test_moved_file_is_at_neither_path_after_site_loss():
    with open_cluster("--wan-rate", "200kB/s") as (cluster, _):
        cluster.put_bytes(SOURCE_PATH, b"frame")
        cluster.put_bytes("/mx/p1/sorted/first", b"first")
        wait_until_remote_safe(cluster)
        if not IS_CONTROL:
            cluster.put_bytes("/mx/p1/sorted/large", os.urandom(BACKLOG_BYTES))
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
            subprocess.run(["mv", mount.get_path(SOURCE_PATH), mount.get_path(TARGET_PATH)], check=True, timeout=60)
        wait_until(lambda: SOURCE_PATH not in list_entries(cluster, "north"), "North has the deletion")
        if IS_CONTROL:
            wait_until_remote_safe(cluster)
        lose_primary(cluster)
        readable_path = TARGET_PATH if IS_CONTROL else f"/reconciled{SOURCE_PATH}"
        read = try_command(cluster, "get", readable_path, "-", site="north")
        source_read = try_command(cluster, "get", SOURCE_PATH, "-", site="north")
        require_promise(
            read.stdout == b"frame" and source_read.returncode == 4,
            f"the promoted North returns the file at {readable_path}, and exit status 4 for {SOURCE_PATH}",
            f"{format_result(read)}; {format_result(source_read)}",
        )
