"""`rclone purge` cannot delete a tree once `rclone check` has compared a file in it through a link to its directory.

The file is refused with ObjectHasAlias, and the link is no object while it resolves. --control omits the comparison.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_rclone_purge_is_refused_after_comparison():
    with open_cluster("--sites=1") as (cluster, work_directory):
        tree = work_directory / "tree"
        (tree / "raw").mkdir(parents=True)
        for index in range(20):
            (tree / f"raw/frame{index}.h5").write_bytes(b"frame")
        for name in ("latest", "selected"):
            (tree / name).symlink_to("raw")
        cluster.run_command("put", "-r", tree, DATASET)
        if not IS_CONTROL:
            arguments = ("check", "--copy-links", tree, f"store:{DATASET[1:]}")
            assert run_client(cluster, "rclone", *arguments, key=create_reader_key(cluster)).returncode == 0
        result = run_client(cluster, "rclone", "purge", "--retries=3", f"store:{DATASET[1:]}")
        entries = cluster.run_json_lines_command("ls", "-r", "/mx1")
        paths = [entry["path"] for entry in entries if entry["type"] == "file"]
        require_promise(not paths, "no file remains", f"exit status {result.returncode}, files {paths}")
