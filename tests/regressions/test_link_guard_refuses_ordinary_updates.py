"""After a mere listing through a link, rclone cannot update the staged target, and `aws s3 sync` cannot delete it.

No move is involved. --control omits the listing.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, run_client
from verdict import IS_CONTROL, require_promise

DATASET, OTHER_DATASET = "/mx1/p1/work", "/mx1/p2/analysis"
pytestmark = pytest.mark.needs_current_clients


def test_rclone_cannot_update_staged_file_after_aws_download():
    with open_cluster("--sites=1") as (cluster, tree):
        (tree / "run").mkdir()
        (tree / "run/result").write_text("first")
        (tree / "latest").symlink_to("run")
        cluster.run_command("stage", DATASET)
        cluster.run_command("put", "-r", tree, DATASET)
        if not IS_CONTROL:
            arguments = ("s3", "sync", f"s3:/{DATASET}", tree / "download")
            assert run_client(cluster, "aws", *arguments, key=create_reader_key(cluster)).returncode == 0
        (tree / "run/result").write_text("second")
        arguments = ("copy", tree / "run", f"store:{DATASET[1:]}/run")
        statuses = [run_client(cluster, "rclone", *arguments).returncode for _ in range(3)]
        require_promise(0 in statuses, "rclone copy exits with 0", statuses)


def test_aws_sync_cannot_delete_target_of_link_in_other_proposal():
    with open_cluster("--sites=1") as (cluster, tree):
        cluster.put_bytes(f"{DATASET}/obsolete", b"frame")
        (tree / "input").symlink_to("../../p1/work")
        cluster.run_command("put", "-r", tree, OTHER_DATASET)
        if not IS_CONTROL:
            assert run_client(cluster, "rclone", "size", f"store:{OTHER_DATASET[1:]}").returncode == 0
        (tree / "input").unlink()
        (tree / "current").write_text("frame")
        arguments = ("s3", "sync", "--delete", tree, f"s3:/{DATASET}")
        statuses = [run_client(cluster, "aws", *arguments).returncode for _ in range(3)]
        require_promise(0 in statuses, "aws s3 sync --delete exits with 0", statuses)
