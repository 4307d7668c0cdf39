"""`follow --output-directory` stops for good at a rename into the read grant of its key.

The writer stores `incoming/a.h5` and renames it to `public/a.h5`. The follower's key reads only `public`.
`--control` stores the file directly in `public`. Every run
stops with exit status 1 at the same event, and no later file is fetched.
"""

from client_scenarios import open_cluster, read_tree
from local_cluster import make_key_variables
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan1"


def test_follow_with_directory_grant_stops_at_rename():
    with open_cluster("--sites=1") as (cluster, work_directory):
        cluster.put_bytes(f"{DATASET}/public/first.h5", b"first")
        if IS_CONTROL:
            cluster.put_bytes(f"{DATASET}/public/a.h5", b"frames")
        else:
            cluster.put_bytes(f"{DATASET}/incoming/a.h5", b"frames")
            cluster.run_command("mv", f"{DATASET}/incoming/a.h5", f"{DATASET}/public/a.h5")
        cluster.put_bytes(f"{DATASET}/public/last.h5", b"last")
        cluster.run_command("finish", DATASET)
        key_variables = make_key_variables(cluster.run_json_command("key", "create", "--read", f"{DATASET}/public"))
        cluster.run_command("get", "-r", DATASET, work_directory / "copy", environment=key_variables)
        expected_tree = read_tree(work_directory / "copy")
        mirror = work_directory / "mirror"
        for _ in range(2):
            result = cluster.run_command(
                "follow", DATASET, "--output-directory", mirror, environment=key_variables, expected_status=None
            )
            print(result.stdout.decode(), result.stderr.decode(), sep="")
        tree = read_tree(mirror)
        is_refused_at_start = result.returncode != 0 and not tree
        require_promise(
            (result.returncode == 0 and tree == expected_tree) or is_refused_at_start,
            f"the entries that `get -r` returns with the same key, {sorted(expected_tree)}, or a refusal at the start",
            f"exit status {result.returncode} and {sorted(tree)}",
        )
