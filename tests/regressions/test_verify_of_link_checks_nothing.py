"""`verify` of a symbolic link checks no file, and exits with 0. --control verifies the link's target."""

import json

from client_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"


def test_verify_of_link_checks_nothing():
    with open_cluster("--sites=1") as (cluster, tree):
        cluster.put_bytes(f"{DATASET}/run/frame", b"frame")
        (tree / "latest").symlink_to("run")
        cluster.run_command("put", "-r", tree, DATASET)
        path = f"{DATASET}/{'run' if IS_CONTROL else 'latest'}"
        result = cluster.run_command("verify", "--json", path, expected_status=None)
        is_refused = result.returncode == 2 and b"symbolic link" in result.stderr
        require_promise(
            is_refused or json.loads(result.stdout)["file_count"] == 1, "one file, or an error", str(result)
        )
