"""`rclone move raw latest`, where `latest` is a link to `raw`, deletes files that have several links within `raw`.

The shard keeps only the last four compared paths of a file. Those of the other links displace the destination's, and
rclone deletes those links, so that no recorded path protects the file. --control leaves out the links within `raw`.
"""

import os

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"
FILE_COUNT = 60
# The HEAD requests for a file and its links wait for one MD5 computation, and then continue together.
FILE_BYTES = 4_000_000
LINK_COUNT = 0 if IS_CONTROL else 7


@pytest.mark.needs_current_clients
def test_rclone_move_deletes_file_with_many_links():
    with open_cluster("--sites=1") as (cluster, tree):
        (tree / "raw").mkdir()
        (tree / "latest").symlink_to("raw")
        for file_index in range(FILE_COUNT):
            name = f"{file_index:02}_source.h5"
            (tree / "raw" / name).write_bytes(os.urandom(FILE_BYTES))
            for link_index in range(LINK_COUNT):
                (tree / "raw" / f"{file_index:02}_link{link_index}.h5").symlink_to(name)
        cluster.run_command("stage", DATASET)
        cluster.run_command("put", "-r", tree, DATASET)
        result = run_client(cluster, "rclone", "move", f"store:{DATASET[1:]}/raw", f"store:{DATASET[1:]}/latest")
        file_count = sum(entry["type"] == "file" for entry in cluster.run_json_lines_command("ls", "-r", DATASET))
        require_promise(
            file_count == FILE_COUNT, f"{FILE_COUNT} files", f"{file_count} files; exit status {result.returncode}"
        )
