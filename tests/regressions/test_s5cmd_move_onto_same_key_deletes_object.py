"""CopyObject onto itself without `REPLACE` is 200, where Amazon S3 answers 400, so `s5cmd mv` deletes the only copy.

`s5cmd mv --flatten 'DATASET/*.dat' DATASET/` gathers the files of subdirectories at the top of a staging dataset.
The pattern also matches the file that is there already.
--control gives that file a name that the pattern does not match.
"""

import pytest

from guard_scenarios import open_cluster
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


@pytest.mark.needs_current_clients
def test_s5cmd_move_onto_same_key_deletes_object():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", DATASET)
        top_path = f"{DATASET}/first.{'txt' if IS_CONTROL else 'dat'}"
        cluster.put_bytes(top_path, b"first")
        cluster.put_bytes(f"{DATASET}/incoming/second.dat", b"second")
        result = run_client(cluster, "s5cmd", "mv", "--flatten", f"s3:/{DATASET}/*.dat", f"s3:/{DATASET}/")
        paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", "-r", DATASET)]
        if f"{DATASET}/second.dat" not in paths:
            raise RuntimeError(f"s5cmd did not move second.dat: {result.stderr}")
        restore_status = cluster.run_command("restore", top_path, expected_status=None).returncode
        got = f"exit status {result.returncode}, the entries {paths}, and exit status {restore_status} from restore"
        require_promise(top_path in paths, f"{top_path} remains", got)
