"""`aws s3 mv --recursive --content-type` onto the same prefix deletes every object, and exits with 0.

The guard of a copy onto itself applies only to s5cmd's user agent. --control makes the same move with s5cmd.
"""

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"
PATH = f"{DATASET}/frame.h5"


@pytest.mark.needs_current_clients
def test_aws_move_with_metadata_deletes_objects():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(PATH, b"frame")
        command = ("s5cmd", "mv") if IS_CONTROL else ("aws", "s3", "mv", "--recursive")
        source = f"s3:/{DATASET}/*" if IS_CONTROL else f"s3:/{DATASET}"
        result = run_client(cluster, *command, "--content-type", "application/x-hdf5", source, f"s3:/{DATASET}/")
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", DATASET)]
        require_promise(PATH in paths, f"{PATH} exists", f"exit status {result.returncode}, entries {paths}")
