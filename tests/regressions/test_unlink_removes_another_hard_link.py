"""Unlink() removes the name that it is given.

A staged directory gets a snapshot with `cp -al`. `rm -rf` removes the snapshot, and is repeated if it fails, while
other processes of the same mount call stat() on the original files. --control lets them stat other files.
"""

import os
import subprocess
import sys
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
FILE_NAMES = [f"result{index}" for index in range(4)]
DURATION_S = 60
POLLER_PROGRAM = """
import os, select, sys
while not select.select([0], [], [], 0)[0]:
    os.path.exists(sys.argv[1])
"""


def create_files(directory):
    directory.mkdir()
    for name in FILE_NAMES:
        (directory / name).write_text(name)


def remove_snapshots(dataset):
    """Return the number of removed snapshots, and the missing originals, after the first loss or DURATION_S."""
    deadline = time.monotonic() + DURATION_S
    snapshot_count = 0
    missing_names = []
    while not missing_names and time.monotonic() < deadline:
        snapshot_count += 1
        subprocess.run(["cp", "-al", dataset / "data", dataset / "snapshot"], check=True, timeout=60)
        for _ in range(3):
            if subprocess.run(["rm", "-rf", dataset / "snapshot"], timeout=60).returncode == 0:
                break
        missing_names = sorted(set(FILE_NAMES) - set(os.listdir(dataset / "data")))
    return snapshot_count, missing_names


def test_unlink_removes_another_hard_link():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        dataset = mount.get_path(DATASET)
        create_files(dataset / "data")
        create_files(dataset / "other")
        polled_directory = dataset / ("other" if IS_CONTROL else "data")
        pollers = [
            subprocess.Popen([sys.executable, "-c", POLLER_PROGRAM, polled_directory / name], stdin=subprocess.PIPE)
            for name in FILE_NAMES
        ]
        try:
            snapshot_count, missing_names = remove_snapshots(dataset)
        finally:
            for poller in pollers:
                poller.communicate(b"\n", timeout=60)
        stored_paths = [entry["path"] for entry in cluster.run_json_lines_command("ls", "-r", DATASET)]
        print([path for path in stored_paths if "/other" not in path])
        require_promise(
            not missing_names,
            "data/ keeps all of its files",
            f"it lacks {missing_names} after the removal of {snapshot_count} snapshots",
        )
