"""`admin rejoin` fails for good if a staged file's path is valid, but exceeds the limits below /reconciled."""

from guard_scenarios import create_key, open_cluster, promote_north_and_fence_primary, run_with_key
from verdict import IS_CONTROL, require_promise

PATH_DEPTH = 63 if IS_CONTROL else 64  # The limit is 64.


def test_deep_path_of_one_proposal_stops_rejoin():
    with open_cluster("--flash-size=32MiB") as cluster:
        cluster.run_command("mkdir", "-p", "/bl/p1")
        cluster.run_command("stage", "/bl/p1/work")
        cluster.run_command("wait", "--remote-safe", "/bl/p1", "--timeout", "5s", expected_status=None)
        key = create_key(cluster, "--write", "/bl/p1")
        run_with_key(
            cluster, key, "put", "-", "/bl/p1/work" + "/d" * (PATH_DEPTH - 3), stdin=b"result", expected_status=0
        )
        cluster.cut_wan()
        promote_north_and_fence_primary(cluster)
        results = [
            cluster.run_command("admin", "rejoin", "--not-restored", "--yes", "--timeout", "40s", expected_status=None)
            for _ in range(2)
        ]
        print(results[-1].stdout.decode(), results[-1].stderr.decode())
        removal = cluster.run_command("rm", "-r", "/bl/p1/work", expected_status=None)
        print(f"`rm -r` at the former primary: {removal.stderr.decode()[-200:]}")
        role = cluster.get_status()["role"]
        require_promise(
            role == "replica",
            "the former primary becomes the replica",
            f"`admin rejoin` exits with {[result.returncode for result in results]}; role {role}",
        )
