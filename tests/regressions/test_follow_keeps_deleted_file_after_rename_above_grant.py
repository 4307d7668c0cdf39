"""`follow --output-directory` exits with 0 and has a deleted file within the key's grants.

The key reads `public` and `internal/summary`. Renaming `public` to `internal` takes its files out of the grants, but
the follower renames its directory and sets nothing aside. It sees no deletion there, and the rename back returns the
deleted file. --control renames `public` to a name that has no grant below it.
"""

from client_scenarios import open_cluster, read_tree
from guard_scenarios import create_key, run_with_key
from local_cluster import make_environment, make_key_variables, wait_until
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
HIDDEN_PATH = f"{DATASET}/{'other' if IS_CONTROL else 'internal'}"


def test_follow_keeps_deleted_file_after_rename_above_grant():
    with open_cluster("--sites=1") as (cluster, work_directory):
        key = create_key(cluster, "--read", f"{DATASET}/public", "--read", f"{DATASET}/internal/summary")
        for name in ("valid", "withdrawn"):
            cluster.put_bytes(f"{DATASET}/public/{name}", name.encode())
        wait_until(lambda: run_with_key(cluster, key, "ls", f"{DATASET}/public").returncode == 0, "the key is known")
        mirror = work_directory / "mirror"
        environment = make_environment(make_key_variables(key))
        follower = cluster.start_command("follow", DATASET, "--output-directory", mirror, env=environment)
        wait_until((mirror / "public/withdrawn").exists, "the follower has the file", timeout_s=60)
        cluster.run_command("mv", f"{DATASET}/public", HIDDEN_PATH)
        cluster.run_command("rm", f"{HIDDEN_PATH}/withdrawn")
        cluster.run_command("mv", HIDDEN_PATH, f"{DATASET}/public")
        cluster.run_command("finish", DATASET)
        follower.communicate(timeout=60)
        assert follower.returncode == 0
        expected = {"valid": b"valid"}
        actual = read_tree(mirror / "public")
        require_promise(actual == expected, expected, actual)
