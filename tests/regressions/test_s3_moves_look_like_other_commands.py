"""The gateway gets the same requests for a move that loses data as for a harmless command."""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, known_issue, require_promise

pytestmark = pytest.mark.needs_current_clients

PATH = "/mx1/p1/scan/frame"


@known_issue
def test_rclone_move_by_size_deletes_uncopied_source():
    """The stored file has other bytes of the same size. --control omits --size-only."""
    with open_cluster("--sites=1") as (cluster, source_directory):
        cluster.put_bytes(PATH, b"stored")
        (source_directory / "frame").write_bytes(b"source")
        options = ["--retries=1", *([] if IS_CONTROL else ["--size-only"])]
        move = run_client(cluster, "rclone", "move", *options, source_directory, "store:mx1/p1/scan")
        require_promise((source_directory / "frame").exists(), "the source remains", f"exit status {move.returncode}")


@known_issue
def test_s5cmd_rm_fails_after_self_copy():
    """These are also the requests of `s5cmd mv` onto the same key. --control omits the copy."""
    with open_cluster("--sites=1") as (cluster, _):
        cluster.put_bytes(PATH, b"frame")
        url = f"s3:/{PATH}"
        assert IS_CONTROL or run_client(cluster, "s5cmd", "cp", "--metadata", "label=new", url, url).returncode == 0
        removal = run_client(cluster, "s5cmd", "rm", url)
        require_promise(removal.returncode == 0, "the deletion succeeds", removal.stderr)
