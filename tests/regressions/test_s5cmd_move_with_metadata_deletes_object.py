"""`s5cmd mv --metadata` of an object onto its own key changes the metadata, and then deletes the object.

--control moves it to another key.
"""

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"


@pytest.mark.needs_current_clients
def test_s5cmd_move_with_metadata_deletes_object():
    with open_cluster("--sites=1") as cluster:
        cluster.put_bytes(f"{DATASET}/notes", b"notes")
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        target = f"{DATASET}/{'moved' if IS_CONTROL else 'frame'}"
        result = run_client(cluster, "s5cmd", "mv", "--metadata", "run=7", f"s3:/{DATASET}/frame", f"s3:/{target}")
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", DATASET)]
        require_promise(target in paths, f"{target} exists", f"exit status {result.returncode}, entries {paths}")


@pytest.mark.needs_current_clients
def test_s5cmd_deletion_after_self_copy_is_refused_only_for_a_single_key():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", DATASET)
        urls = [f"s3:/{DATASET}/{name}" for name in ("first", "second")]
        for url in urls:
            cluster.put_bytes(url.removeprefix("s3:/"), b"frame")
            assert run_client(cluster, "s5cmd", "cp", "--metadata", "run=7", url, url).returncode == 0
        # The second request stands for the retry of a move that did not receive the first refusal.
        for _ in range(2):
            result = run_client(cluster, "s5cmd", "rm", urls[0])
            assert result.returncode != 0 and "copied onto itself" in result.stderr
        assert run_client(cluster, "s5cmd", "rm", *urls).returncode == 0
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", DATASET)]
        require_promise(not paths, "a deletion of two keys succeeds", f"entries {paths}")
