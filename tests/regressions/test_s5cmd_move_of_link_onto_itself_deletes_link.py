"""`s5cmd mv` of a staged link onto its own key deletes the link, and exits with 0.

The check for a copy onto itself compares the destination with the link's target. --control moves a file.
"""

import pytest

from client_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_s5cmd_move_of_link_onto_itself_deletes_link():
    with open_cluster("--sites=1") as (cluster, tree):
        (tree / "frame").write_bytes(b"frame")
        (tree / "link").symlink_to("frame")
        cluster.run_command("stage", DATASET)
        cluster.run_command("put", "-r", tree, DATASET)
        path = f"{DATASET}/{'frame' if IS_CONTROL else 'link'}"
        result = run_client(cluster, "s5cmd", "mv", f"s3:/{path}", f"s3:/{path}")
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", DATASET)]
        require_promise(path in paths, f"{path} exists", f"exit status {result.returncode}, entries {paths}")
