"""`rclone move` of a tree with a link to one of its directories keeps failing if the destination has the files.

Each attempt compares the keys below the link again, which cancels the release of their aliases. --control omits the
link. Release 0.4.0 passes. With rclone's default concurrency the outcome varies.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import create_reader_key, run_client
from verdict import IS_CONTROL, known_issue, require_promise

DATASET = "/mx1/p1/work"
FILE_COUNT = 30


@known_issue
@pytest.mark.needs_current_clients
def test_rclone_move_after_copy_never_completes():
    with open_cluster("--sites=1") as (cluster, work_directory):
        tree, output_directory = work_directory / "tree", work_directory / "output"
        (tree / "run").mkdir(parents=True)
        for index in range(FILE_COUNT):
            (tree / f"run/frame{index}").write_text(f"frame {index}")
        if not IS_CONTROL:
            (tree / "latest").symlink_to("run")
        cluster.run_command("put", "-r", tree, DATASET)
        arguments = ("--checkers=1", "--transfers=1", f"store:{DATASET[1:]}", output_directory)
        assert run_client(cluster, "rclone", "copy", *arguments, key=create_reader_key(cluster)).returncode == 0
        # Each run makes three attempts.
        statuses = [run_client(cluster, "rclone", "move", *arguments).returncode for _ in range(2)]
        entries = cluster.run_json_lines_command("ls", "-r", "/mx1")
        file_count = sum(entry["type"] == "file" for entry in entries)
        require_promise(file_count == 0, "no file remains", f"exit statuses {statuses}, {file_count} files")
