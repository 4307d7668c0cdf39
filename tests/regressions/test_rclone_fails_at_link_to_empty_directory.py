"""`rclone purge` and `rclone rmdirs` fail on every run in a tree with a link to an empty directory outside the tree.

The listing has the key `scratch/`, whose deletion is 409 "scratch lies below the symbolic link scratch", although it is
the link's only key. --control stores an empty directory instead of the link.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_rclone_fails_at_link_to_empty_directory():
    with open_cluster("--sites=1") as (cluster, tree):
        cluster.run_command("mkdir", "-p", "/mx1/p1/shared/scratch")
        (tree / "frame").write_text("frame")
        if IS_CONTROL:
            (tree / "scratch").mkdir()
        else:
            (tree / "scratch").symlink_to("../shared/scratch")
        cluster.run_command("put", "-r", tree, DATASET)
        purges = [run_client(cluster, "rclone", "purge", f"store:{DATASET[1:]}") for _ in range(3)]
        statuses = [purge.returncode for purge in purges]
        require_promise(0 in statuses, "a repeated purge exits with 0", statuses)
        cluster.run_command("stat", f"{DATASET}/scratch", expected_status=3)
        cluster.run_command("stat", "/mx1/p1/shared/scratch")
