"""A remote-safe empty file is moved to a dataset with a backlog. North gets only the deletion, and the primary is lost.

With --control the file is not empty.
"""

import os

from local_cluster import wait_until
from two_site_scenarios import list_entries, lose_primary, open_cluster, try_command, wait_until_remote_safe
from verdict import IS_CONTROL, require_promise

SOURCE_PATH = "/mx/p1/incoming/done"
UNMOVED_PATH = "/mx/p1/incoming/lock"
TARGET_PATH = "/mx/p1/sorted/done"
CONTENT = b"done" if IS_CONTROL else b""
# 150 s of the WAN's rate.
BACKLOG_BYTES = 30_000_000


def test_moved_empty_file_is_at_neither_path():
    with open_cluster("--wan-rate", "200kB/s") as (cluster, _):
        cluster.put_bytes(SOURCE_PATH, CONTENT)
        cluster.put_bytes(UNMOVED_PATH, b"")
        cluster.put_bytes("/mx/p1/sorted/first", b"first")
        wait_until_remote_safe(cluster)
        cluster.put_bytes("/mx/p1/sorted/large", os.urandom(BACKLOG_BYTES))
        cluster.put_bytes(TARGET_PATH, CONTENT)
        cluster.run_command("rm", UNMOVED_PATH)
        cluster.run_command("rm", SOURCE_PATH)
        wait_until(lambda: SOURCE_PATH not in list_entries(cluster, "north"), "North has the deletion")
        lose_primary(cluster)
        assert try_command(cluster, "get", SOURCE_PATH, "-", site="north").returncode == 4
        entries = list_entries(cluster, "north", "/reconciled").values()
        file_sizes = {entry["path"]: entry["size"] for entry in entries if entry["type"] == "file"}
        expected_sizes = {f"/reconciled{SOURCE_PATH}": len(CONTENT)}
        require_promise(file_sizes == expected_sizes, f"the promoted North has {expected_sizes}", f"{file_sizes=}")
