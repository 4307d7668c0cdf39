"""A plain `rclone move` into a staging dataset exits with 0, and the bytes of one local file are nowhere.

Its destination is a link with equal bytes, so rclone only deletes the local file. The same move replaces the link's
target with another local file. --control stores a copy instead of the link.
"""

import os

import pytest

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, create_s3_client, run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"
# Its upload ends after the comparison of the link.
REPLACEMENT_BYTES = 20 << 20


@pytest.mark.needs_current_clients
def test_rclone_move_overwrites_target_of_compared_link():
    with open_cluster("--sites=1") as (cluster, work_directory):
        tree, output_directory, remote = work_directory / "tree", work_directory / "output", f"store:{DATASET[1:]}"
        tree.mkdir()
        (tree / "mask").write_bytes(b"first")
        (tree / "applied_mask").write_bytes(b"first") if IS_CONTROL else (tree / "applied_mask").symlink_to("mask")
        cluster.run_command("stage", DATASET)
        cluster.run_command("put", "-r", tree, DATASET)
        assert (
            run_client(cluster, "rclone", "copy", remote, output_directory, key=create_reader_key(cluster)).returncode
            == 0
        )
        (output_directory / "mask").write_bytes(os.urandom(REPLACEMENT_BYTES))
        move = run_client(cluster, "rclone", "move", output_directory, remote)
        content = (
            create_s3_client(cluster, key=create_reader_key(cluster))
            .get_object(Bucket="mx1", Key="p1/work/applied_mask")["Body"]
            .read()
        )
        require_promise(
            content == b"first" or (output_directory / "applied_mask").exists(),
            "the 5 bytes of applied_mask are stored, or the local file remains",
            f"exit status {move.returncode}, {len(content)} stored bytes",
        )
