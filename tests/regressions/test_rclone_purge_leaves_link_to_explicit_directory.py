"""`rclone purge` exits with 0 and leaves a dangling link, if `put -r` or `mkdir` made the link's directory.

The last attempt deletes the empty directory, and only then is the link an object. With --control the directory is
implicit.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_rclone_purge_leaves_link_to_explicit_directory():
    with open_cluster("--sites=1") as (cluster, tree):
        if not IS_CONTROL:
            cluster.run_command("mkdir", "-p", f"{DATASET}/raw")
        cluster.put_bytes(f"{DATASET}/raw/frame.h5", b"frame")
        (tree / "selected").symlink_to("raw")
        cluster.run_command("put", "-r", tree, DATASET)
        result = run_client(cluster, "rclone", "purge", "--checkers=1", "--transfers=1", f"store:{DATASET[1:]}")
        entries = cluster.run_json_lines_command("ls", "-r", "/mx1")
        paths = [entry["path"] for entry in entries if entry["type"] != "directory"]
        outcome = f"exit status {result.returncode}, entries {paths}"
        require_promise(result.returncode != 0 or not paths, "an error, or no file or link remains", outcome)
