"""`rclone move` onto links that lead to the source's files copies nothing and deletes the files.

`selected/frame.h5` is a link to `../raw/frame.h5`, which S3 shows as an independent object. `rclone move raw selected`
finds an identical destination, and deletes the source.
--control stores a copy in place of the link.
"""

import tempfile
from pathlib import Path

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import create_reader_key, get_endpoint, run_client, send_request
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_rclone_move_onto_link_deletes_target():
    with open_cluster("--sites=1") as cluster, tempfile.TemporaryDirectory() as tree:
        for name in ("raw", "selected"):
            Path(tree, name).mkdir()
        Path(tree, "raw/frame.h5").write_bytes(b"frame")
        if IS_CONTROL:
            Path(tree, "selected/frame.h5").write_bytes(b"frame")
        else:
            Path(tree, "selected/frame.h5").symlink_to("../raw/frame.h5")
        cluster.run_command("stage", DATASET)
        cluster.run_command("put", "-r", tree, DATASET)
        result = run_client(cluster, "rclone", "move", f"store:{DATASET[1:]}/raw", f"store:{DATASET[1:]}/selected")
        reader_key = create_reader_key(cluster)
        statuses = {
            name: send_request(get_endpoint(cluster), reader_key, "GET", f"{DATASET}/{name}/frame.h5")[0]
            for name in ("raw", "selected")
        }
        require_promise(
            200 in statuses.values(), "one readable copy", f"exit status {result.returncode}, and GET is {statuses}"
        )
