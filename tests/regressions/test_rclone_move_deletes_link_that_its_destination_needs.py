"""`rclone move` of a link onto a link to that link exits with 0, and neither key is readable afterwards.

The alias was recorded only with the file at the end of the chain, which remains.
With --control the destination leads directly to the file.
"""

import tempfile
from pathlib import Path

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import create_reader_key, get_endpoint, run_client, send_request
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_rclone_move_deletes_link_that_its_destination_needs():
    with open_cluster("--sites=1") as cluster, tempfile.TemporaryDirectory() as tree:
        for name in ("raw", "selected", "final"):
            Path(tree, name).mkdir()
        Path(tree, "raw/frame.h5").write_bytes(b"frame")
        Path(tree, "selected/frame.h5").symlink_to("../raw/frame.h5")
        Path(tree, "final/frame.h5").symlink_to("../raw/frame.h5" if IS_CONTROL else "../selected/frame.h5")
        cluster.run_command("put", "-r", tree, DATASET)
        result = run_client(cluster, "rclone", "move", f"store:{DATASET[1:]}/selected", f"store:{DATASET[1:]}/final")
        reader_key = create_reader_key(cluster)
        statuses = {
            name: send_request(get_endpoint(cluster), reader_key, "GET", f"{DATASET}/{name}/frame.h5")[0]
            for name in ("selected", "final")
        }
        require_promise(
            200 in statuses.values(), "one readable key", f"exit status {result.returncode}, and GET is {statuses}"
        )
