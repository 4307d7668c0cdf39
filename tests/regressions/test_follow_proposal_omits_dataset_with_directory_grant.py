"""`follow PROPOSAL` silently omits a dataset of which the key reads only a directory, although `get -r` downloads it.

The key reads the dataset scan1, and public/ of the dataset scan2. A follower that fails with an error passes.
--control grants the whole of scan2.
"""

from client_scenarios import open_cluster, read_tree
from guard_scenarios import create_key, run_with_key
from verdict import IS_CONTROL, require_promise

PROPOSAL = "/mx1/p1"


def test_follow_proposal_omits_dataset_with_directory_grant():
    with open_cluster("--sites=1") as (cluster, work_directory):
        for name in ("scan1/a.h5", "scan2/public/b.h5"):
            cluster.put_bytes(f"{PROPOSAL}/{name}", name.encode())
        for path in (f"{PROPOSAL}/scan1", f"{PROPOSAL}/scan2", PROPOSAL):
            cluster.run_command("finish", path)
        second_prefix = f"{PROPOSAL}/scan2" if IS_CONTROL else f"{PROPOSAL}/scan2/public"
        key = create_key(cluster, "--read", f"{PROPOSAL}/scan1", "--read", second_prefix)
        run_with_key(cluster, key, "get", "-r", PROPOSAL, work_directory / "copy", expected_status=0)
        result = run_with_key(cluster, key, "follow", PROPOSAL, "--output-directory", work_directory / "mirror")
        expected_paths, paths = (sorted(read_tree(work_directory / name)) for name in ("copy", "mirror"))
        require_promise(
            result.returncode != 0 or paths == expected_paths,
            f"{expected_paths} or an error",
            f"exit status {result.returncode}, standard error {result.stderr!r}, {paths}",
        )
