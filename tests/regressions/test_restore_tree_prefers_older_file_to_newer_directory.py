"""`restore -r` restores a file that was deleted long ago, and that file blocks the newer directory of the same name.

The file `results` is deleted, and a directory `results/` with 5 files takes its name. `rm -r` removes the dataset by
mistake. `restore -r` must bring back the 5 files.
--control gives the old file another name.
"""

from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"


def test_restore_tree_prefers_older_file_to_newer_directory():
    with open_cluster("--sites=1") as cluster:
        old_path = f"{DATASET}/{'notes' if IS_CONTROL else 'results'}"
        cluster.put_bytes(old_path, b"old")
        cluster.run_command("rm", old_path)
        paths = {f"{DATASET}/results/f{index}" for index in range(5)}
        for path in paths:
            cluster.put_bytes(path, b"new")
        cluster.run_command("rm", "-r", DATASET)
        results = [cluster.run_command("restore", "-r", DATASET, expected_status=None) for _ in range(2)]
        restored = paths & {entry["path"] for entry in cluster.run_json_lines_command("ls", "-r", DATASET)}
        outputs = [(result.returncode, (result.stdout + result.stderr)[:120]) for result in results]
        require_promise(restored == paths, "5 files below results/", f"{len(restored)} files after two runs: {outputs}")
