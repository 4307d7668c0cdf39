"""s3fs's `mv(FILE, DIRECTORY/)` deletes a file of over 150 MiB that is in DIRECTORY already.

s3fs copies it onto itself in parts, and its user agent lacks `s3.mv`. --control uses a small file, whose copy is 400.
"""

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"
FILE_BYTES = (1 if IS_CONTROL else 151) << 20
MOVE_PROGRAM = f"""
import paldera, s3fs
file_system = s3fs.S3FileSystem(**paldera.Connection.read_environment().get_storage_options())
file_system.mv("{DATASET[1:]}/volume.h5", "{DATASET[1:]}/")
"""


@pytest.mark.needs_current_clients
def test_s3fs_move_into_own_directory_deletes_large_object():
    with open_cluster("--sites=1", "--flash-size=256MiB") as cluster:
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/volume.h5", b"v" * FILE_BYTES)
        move = run_client(cluster, "python", "-c", MOVE_PROGRAM)
        assert move.returncode == 0 or "onto itself" in move.stderr, move.stderr
        lookup = cluster.run_command("stat", f"{DATASET}/volume.h5", expected_status=None)
        require_promise(
            lookup.returncode == 0,
            "volume.h5 exists",
            f"the move has exit status {move.returncode}, and stat has exit status {lookup.returncode}",
        )
