"""Two links with one base name and different targets are moved to another dataset, and only the first arrives.

A promotion takes the first for the copy of both, so `admin purge` ends the only copy of the second. With --control the
base names differ.
"""

import os
import subprocess

from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from two_site_scenarios import list_entries, lose_primary, open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

SOURCE_DATASET = "/mx/p1/incoming"
TARGET_DATASET = "/mx/p1/sorted"
FIRST_LINK = "a/latest"
SECOND_LINK = "b/newest" if IS_CONTROL else "b/latest"
# 4 s and 120 s of the WAN's rate.
PRECEDING_BYTES = {FIRST_LINK: 2_000_000, SECOND_LINK: 60_000_000}


def test_link_of_same_name_hides_lost_move():
    with open_cluster("--wan-rate", "500kB/s") as (cluster, _):
        cluster.put_bytes(f"{TARGET_DATASET}/first", b"first")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
            links = {name: mount.get_path(f"{SOURCE_DATASET}/{name}") for name in PRECEDING_BYTES}
            for link in links.values():
                link.parent.mkdir(parents=True)
                link.symlink_to(f"frame_{link.parent.name}")
            wait_until_remote_safe(cluster)
            cluster.cut_wan()
            for name, link in links.items():
                cluster.put_bytes(f"{TARGET_DATASET}/data_{link.parent.name}", os.urandom(PRECEDING_BYTES[name]))
                subprocess.run(["mv", link.parent, mount.get_path(TARGET_DATASET)], check=True, timeout=60)
        cluster.heal_wan()
        wait_until(lambda: f"{TARGET_DATASET}/{FIRST_LINK}" in list_entries(cluster, "north"), "North has a link")
        wait_until_remote_safe(cluster, path=SOURCE_DATASET)
        lose_primary(cluster)
        paths = sorted(list_entries(cluster, "north"))
        assert f"{TARGET_DATASET}/{SECOND_LINK}" not in paths
        expected_path = f"/reconciled{SOURCE_DATASET}/{SECOND_LINK}"
        require_promise(expected_path in paths, f"North has {expected_path}", str(paths))
