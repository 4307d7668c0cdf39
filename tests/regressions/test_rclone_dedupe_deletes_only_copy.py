"""`rclone dedupe --by-hash first` deletes the only copy of a file whose directory has five symbolic links.

It keeps link0/frame, whose alias the other four have displaced. Its refused deletions of those four release them and
set has_refused_deletion, which disables the guard for displaced aliases. --control has four links.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"
LINK_COUNT = 4 if IS_CONTROL else 5


@pytest.mark.needs_current_clients
def test_rclone_dedupe_deletes_only_copy():
    with open_cluster("--sites=1") as (cluster, tree):
        (tree / "raw").mkdir()
        (tree / "raw/frame").write_bytes(b"frame")
        for index in range(LINK_COUNT):
            (tree / f"link{index}").symlink_to("raw")
        cluster.run_command("stage", DATASET)
        cluster.run_command("put", "-r", tree, DATASET)
        result = run_client(cluster, "rclone", "dedupe", "--by-hash", "first", f"store:{DATASET[1:]}")
        read = cluster.run_command("get", f"{DATASET}/raw/frame", "-", expected_status=None)
        require_promise(
            read.stdout == b"frame",
            "raw/frame keeps its bytes",
            f"rclone has exit status {result.returncode}, and get has exit status {read.returncode}",
        )
