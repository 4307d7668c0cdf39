"""`rclone move` of a tree with a link to one of its directories exits with 0, and the link's keys are at neither path.

rclone has moved the files before it lists the link, which then leads to an empty explicit directory. --control stores a
copy of the directory instead of the link.
"""

import shutil

import pytest

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, run_client
from verdict import IS_CONTROL, require_promise

SOURCE, DESTINATION = "/mx1/p1/work", "/mx1/p1/archive"
FILE_COUNT = 20


def list_keys(cluster, path):
    arguments = ("lsf", "-R", "--files-only", f"store:{path[1:]}")
    return sorted(run_client(cluster, "rclone", *arguments, key=create_reader_key(cluster)).stdout.split())


@pytest.mark.needs_current_clients
def test_rclone_move_omits_keys_below_link():
    with open_cluster("--sites=1") as (cluster, tree):
        (tree / "raw").mkdir()
        (tree / "analysis/run1").mkdir(parents=True)
        for index in range(FILE_COUNT):
            (tree / f"raw/frame{index}").write_text(f"frame {index}")
            (tree / f"analysis/run1/log{index}").write_text(f"log {index}")
        if IS_CONTROL:
            shutil.copytree(tree / "raw", tree / "analysis/run1/input")
        else:
            (tree / "analysis/run1/input").symlink_to("../../raw")
        cluster.run_command("put", "-r", tree, SOURCE)
        expected_keys = list_keys(cluster, SOURCE)
        assert len(expected_keys) == 3 * FILE_COUNT
        # With these options, rclone lists the link only after it has moved most of the logs.
        options = ("--checkers=1", "--transfers=1", "--max-backlog=1")
        move = run_client(cluster, "rclone", "move", *options, f"store:{SOURCE[1:]}", f"store:{DESTINATION[1:]}")
        keys = list_keys(cluster, DESTINATION)
        require_promise(
            move.returncode != 0 or keys == expected_keys,
            f"{len(expected_keys)} keys at the destination, or an error",
            f"exit status {move.returncode}, {len(keys)} keys there, {len(list_keys(cluster, SOURCE))} at the source",
        )
