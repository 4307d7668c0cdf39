"""`sync --delete` exits with 0, and a key that its source has is left without bytes.

The key is a link to an object that the source lacks. The client skips the key as unchanged, and deletes its target.
--control stores a copy instead of the link.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


def check_sync(*command):
    with open_cluster("--sites=1") as (cluster, work_directory):
        tree, output_directory, url = work_directory / "tree", work_directory / "output", f"s3:/{DATASET}"
        tree.mkdir()
        (tree / "frame7").write_bytes(b"frame")
        (tree / "best").write_bytes(b"frame") if IS_CONTROL else (tree / "best").symlink_to("frame7")
        cluster.run_command("stage", DATASET)
        cluster.run_command("put", "-r", tree, DATASET)
        key = create_reader_key(cluster)
        assert run_client(cluster, "aws", "s3", "sync", url, output_directory, key=key).returncode == 0
        (output_directory / "frame7").unlink()
        sync = run_client(cluster, *command, "--delete", f"{output_directory}/", f"{url}/")
        read = run_client(cluster, "aws", "s3", "cp", f"{url}/best", "-", key=key)
        require_promise(
            sync.returncode != 0 or read.stdout == "frame",
            "best is readable, or the sync fails",
            f"exit status {sync.returncode}; {read.stderr.strip()}",
        )


@pytest.mark.needs_current_clients
def test_aws_sync_deletes_target_of_kept_link():
    check_sync("aws", "s3", "sync")


@pytest.mark.needs_current_clients
def test_sync_deletes_target_of_kept_link():
    check_sync("s5cmd", "sync", "--size-only")
