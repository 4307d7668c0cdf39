"""`rclone purge` exits with 0, although a link to a directory of the tree remains and is now listed as an object.

With one checker, rclone deletes the file before its key below the link. --control makes the link lead to the file.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_rclone_purge_leaves_dangling_link():
    with open_cluster("--sites=1") as (cluster, work_directory):
        cluster.put_bytes(f"{DATASET}/raw/frame.h5", b"frame")
        tree = work_directory / "tree"
        tree.mkdir()
        (tree / "selected").symlink_to("raw/frame.h5" if IS_CONTROL else "raw")
        cluster.run_command("put", "-r", tree, DATASET)
        arguments = ("purge", "--retries=3", "--checkers=1", "--transfers=1", f"store:{DATASET[1:]}")
        result = run_client(cluster, "rclone", *arguments)
        entries = cluster.run_json_lines_command("ls", "-r", "/mx1")
        paths = [entry["path"] for entry in entries if entry["type"] != "directory"]
        outcome = f"exit status {result.returncode}, entries {paths}"
        require_promise(result.returncode == 0 and not paths, "no file or link remains", outcome)
