"""`follow --from N --output-directory` removes readable files from the mirror at an earlier rename, and exits with 0.

The key reads `draft/summary` and `final/summary`. For `mv draft final` the follower sets `draft` aside, but fetches the
new path only for events from N on. --control grants the whole of both directories.
"""

from client_scenarios import open_cluster, read_tree
from guard_scenarios import create_key, run_with_key
from local_cluster import make_environment, make_key_variables, wait_until
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
GRANT_SUFFIX = "" if IS_CONTROL else "/summary"


def test_follow_from_drops_directory_renamed_within_grants():
    with open_cluster("--sites=1") as (cluster, mirror):
        key = create_key(cluster, *(f"--read={DATASET}/{name}{GRANT_SUFFIX}" for name in ("draft", "final")))
        cluster.put_bytes(f"{DATASET}/draft/summary/plot", b"plot")
        wait_until(lambda: run_with_key(cluster, key, "ls", DATASET).returncode == 0, "the key is known")
        arguments = ("follow", DATASET, "--output-directory", mirror)
        follower = cluster.start_command(*arguments, env=make_environment(make_key_variables(key)))
        wait_until((mirror / "draft/summary/plot").exists, "the follower has the file", timeout_s=60)
        follower.terminate()
        follower.wait(60)
        cluster.run_command("mv", f"{DATASET}/draft", f"{DATASET}/final")
        cluster.put_bytes(f"{DATASET}/final/summary/table", b"table")
        sequence = cluster.run_json_command("stat", f"{DATASET}/final/summary/table")["sequence"]
        cluster.run_command("finish", DATASET)
        run_with_key(cluster, key, *arguments, "--any-history", "--from", sequence, expected_status=0)
        expected, actual = {"plot": b"plot", "table": b"table"}, read_tree(mirror / "final/summary")
        require_promise(actual == expected, expected, actual)
