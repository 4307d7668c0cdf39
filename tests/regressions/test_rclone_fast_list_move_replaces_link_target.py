"""`rclone move --fast-list --size-only` takes a staged link for a copy, deletes its source, and replaces its target.

No request names the link. --control stores a copy instead of the link.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_rclone_fast_list_move_replaces_link_target():
    with open_cluster("--sites=1") as (cluster, tree):
        (tree / "mask").write_bytes(b"first")
        (tree / "applied_mask").write_bytes(b"first") if IS_CONTROL else (tree / "applied_mask").symlink_to("mask")
        cluster.run_command("stage", DATASET)
        cluster.run_command("put", "-r", tree, DATASET)
        (tree / "mask").replace(tree / "applied_mask")
        (tree / "mask").write_bytes(b"second")
        move = run_client(cluster, "rclone", "move", "--fast-list", "--size-only", tree, f"store:{DATASET[1:]}")
        contents = [path.read_bytes() for path in tree.iterdir()] + [cluster.get_bytes(f"{DATASET}/mask")]
        read = run_client(cluster, "rclone", "cat", f"store:{DATASET[1:]}/applied_mask", key=create_reader_key(cluster))
        contents.append(read.stdout.encode())
        require_promise(
            b"first" in contents, "b'first' is local or stored", f"exit status {move.returncode}, {contents}"
        )
