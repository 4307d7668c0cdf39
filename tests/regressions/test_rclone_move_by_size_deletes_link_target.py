"""`rclone move --size-only` onto a link to its source deletes the only copy.

rclone then sends no HEAD, so only a listing can record the alias. --control omits the option.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_rclone_move_by_size_deletes_link_target():
    with open_cluster("--sites=1") as (cluster, tree):
        cluster.put_bytes(f"{DATASET}/raw/frame.h5", b"frame")
        (tree / "latest").symlink_to("raw")
        cluster.run_command("put", "-r", tree, DATASET)
        options = () if IS_CONTROL else ("--size-only",)
        result = run_client(
            cluster, "rclone", "move", *options, f"store:{DATASET[1:]}/raw", f"store:{DATASET[1:]}/latest"
        )
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", "-r", "/mx1")]
        require_promise(f"{DATASET}/raw/frame.h5" in paths, "the file remains", f"exit status {result.returncode}")
