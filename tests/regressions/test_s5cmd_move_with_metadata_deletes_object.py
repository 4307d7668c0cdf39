"""`s5cmd mv --metadata` of an object onto its own key changes the metadata, and then deletes the object.

--control moves it to another key.
"""

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, known_issue, require_promise

DATASET = "/mx1/p1/scan"


@known_issue
@pytest.mark.needs_current_clients
def test_s5cmd_move_with_metadata_deletes_object():
    with open_cluster("--sites=1") as cluster:
        cluster.put_bytes(f"{DATASET}/notes", b"notes")
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        target = f"{DATASET}/{'moved' if IS_CONTROL else 'frame'}"
        result = run_client(cluster, "s5cmd", "mv", "--metadata", "run=7", f"s3:/{DATASET}/frame", f"s3:/{target}")
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", DATASET)]
        require_promise(target in paths, f"{target} exists", f"exit status {result.returncode}, entries {paths}")
