"""rsync moves an empty file to a dataset with a backlog, under the same name. A promotion does not restore it.

rsync closes a temporary name and renames it, and the search compares the name of the close. With --control rsync
runs with --inplace.
"""

import os
import subprocess

from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from two_site_scenarios import list_entries, lose_primary, open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

SOURCE_PATH = "/mx/p1/incoming/complete"
TARGET_PATH = "/mx/p1/sorted/complete"
# 150 s of the WAN's rate.
BACKLOG_BYTES = 30_000_000


def test_empty_file_moved_by_rsync_is_at_neither_path():
    with open_cluster("--wan-rate", "200kB/s") as (cluster, _):
        cluster.put_bytes(SOURCE_PATH, b"")
        cluster.put_bytes("/mx/p1/sorted/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.put_bytes("/mx/p1/sorted/large", os.urandom(BACKLOG_BYTES))
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
            command = ["rsync", "-a", "--remove-source-files", *(["--inplace"] if IS_CONTROL else [])]
            subprocess.run([*command, mount.get_path(SOURCE_PATH), mount.get_path(TARGET_PATH)], check=True, timeout=60)
        wait_until(lambda: SOURCE_PATH not in list_entries(cluster, "north"), "North has the deletion")
        lose_primary(cluster)
        paths = sorted(list_entries(cluster, "north"))
        assert TARGET_PATH not in paths
        require_promise(f"/reconciled{SOURCE_PATH}" in paths, f"North has /reconciled{SOURCE_PATH}", str(paths))
