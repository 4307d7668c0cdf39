"""A second `restore -r` exits with 1 if the first restored a file whose name an earlier directory had.

The directory's files are skipped only while the file is deleted. --control gives the file another name.
"""

from guard_scenarios import open_cluster
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"


def test_repeated_restore_fails_below_restored_file():
    with open_cluster("--sites=1") as cluster:
        file_path = f"{DATASET}/{'other' if IS_CONTROL else 'result'}"
        cluster.put_bytes(f"{DATASET}/result/frame", b"frame")
        cluster.run_command("rm", "-r", f"{DATASET}/result")
        cluster.put_bytes(file_path, b"result")
        cluster.run_command("rm", file_path)
        cluster.run_command("restore", "-r", DATASET)
        result = cluster.run_command("restore", "-r", DATASET, expected_status=None)
        require_promise(result.returncode == 0, "exit status 0", f"exit status {result.returncode}, {result.stderr}")
