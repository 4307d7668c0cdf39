"""A promotion restores neither a moved link nor the source of a lost move whose path was used again.

The targets are staged, so they never replicate. With --control nothing is copied before the deletions, so nothing
may be restored.
"""

import json

from local_cluster import kill_servers
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from two_site_scenarios import open_cluster, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

SOURCE_DATASET = "/mx/p1/incoming"
TARGET_DATASET = "/mx/p1/sorted"
REUSED_PATH = f"{SOURCE_DATASET}/frame"
LINK_PATH = f"{SOURCE_DATASET}/latest"
MOVED_CONTENTS = (b"first exposure", b"second exposure")


def list_restorations(cluster):
    """Run `declare-primary-lost`, and return the sorted (path, stored_path) pairs of its restorations."""
    output = cluster.run_command("admin", "declare-primary-lost", "--yes", "--json", site="north").stdout
    lines = map(json.loads, output.splitlines())
    return sorted((line["path"], line.get("stored_path")) for line in lines if line["type"] == "restoration")


def test_promotion_omits_moved_links_and_reused_paths():
    with open_cluster() as (cluster, _):
        cluster.run_command("stage", TARGET_DATASET)
        for index, content in enumerate(MOVED_CONTENTS):
            cluster.put_bytes(REUSED_PATH, content)
            wait_until_remote_safe(cluster, path=SOURCE_DATASET)
            if not IS_CONTROL:
                cluster.put_bytes(f"{TARGET_DATASET}/frame{index}", content)
            cluster.run_command("rm", REUSED_PATH)
            wait_until_remote_safe(cluster, path=SOURCE_DATASET)
        cluster.put_bytes(REUSED_PATH, b"third exposure")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
            mount.get_path(LINK_PATH).symlink_to("frame")
            wait_until_remote_safe(cluster, path=SOURCE_DATASET)
            if not IS_CONTROL:
                mount.get_path(f"{TARGET_DATASET}/latest").symlink_to("frame")
            mount.get_path(LINK_PATH).unlink()
        wait_until_remote_safe(cluster, path=SOURCE_DATASET)
        kill_servers(cluster.get_servers())

        restorations = list_restorations(cluster)
        expected_paths = [] if IS_CONTROL else [REUSED_PATH, REUSED_PATH, LINK_PATH]
        require_promise(
            [path for path, _ in restorations] == expected_paths, f"{expected_paths} are restored", str(restorations)
        )
        assert cluster.get_bytes(REUSED_PATH, site="north") == b"third exposure"
        assert list_restorations(cluster) == restorations
        if not IS_CONTROL:
            *file_paths, link_path = (stored_path for _, stored_path in restorations)
            assert {cluster.get_bytes(path, site="north") for path in file_paths} == set(MOVED_CONTENTS)
            assert cluster.run_json_command("stat", link_path, site="north")["target"] == "frame"
