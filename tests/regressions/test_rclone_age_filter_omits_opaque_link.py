"""`rclone copy --max-age` with a key that may delete a new link's target omits the link, and exits with 0.

The link is an opaque object, whose time is 0. --control uses a read-only key.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, run_client
from verdict import IS_CONTROL, known_issue, require_promise

DATASET = "/mx1/p1/work"


@known_issue
@pytest.mark.needs_current_clients
def test_rclone_age_filter_omits_opaque_link():
    with open_cluster("--sites=1") as (cluster, work_directory):
        tree, output_directory = work_directory / "tree", work_directory / "output"
        tree.mkdir()
        (tree / "frame").write_bytes(b"frame")
        (tree / "best").symlink_to("frame")
        cluster.run_command("put", "-r", tree, DATASET)
        arguments = ("copy", "--max-age=1d", f"store:{DATASET[1:]}", output_directory)
        copy = run_client(cluster, "rclone", *arguments, key=create_reader_key(cluster) if IS_CONTROL else None)
        names = sorted(path.name for path in output_directory.iterdir())
        require_promise(copy.returncode != 0 or "best" in names, "the link's file, or an error", names)
