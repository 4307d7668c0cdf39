"""rclone 1.60 takes a file whose HEAD fails for a directory, copies nothing and exits with 0.

The damage exceeds the tolerated failures, on a single site. --control leaves the file intact.
"""

import os

from cell_damage import overwrite_data_cells
from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

PATH = "/mx1/p1/scan/frame"


def test_old_rclone_copies_unreadable_file_as_nothing():
    content = os.urandom(400_000)
    with open_cluster("--sites=1") as (cluster, output_directory):
        cluster.put_bytes(PATH, content)
        if not IS_CONTROL:
            overwrite_data_cells(cluster, [content])
            assert cluster.get_bytes(PATH, expected_status=None) != content
        options = ("--retries=1", "--low-level-retries=1")
        copy = run_client(cluster, "/usr/bin/rclone", "copy", *options, f"store:{PATH[1:]}", output_directory)
        is_copied = (output_directory / "frame").exists()
        require_promise(copy.returncode != 0 or is_copied, "the file, or an error", f"exit status {copy.returncode}")
