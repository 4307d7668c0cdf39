"""Files that one process writes into a directory must be in that directory after it has renamed it.

The process writes numpy.memmap files into NAME.tmp/, releases each mapping, and then renames NAME.tmp to NAME.
--control waits 0.3 s before the rename.
"""

import os
import time

import numpy

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/raw"
SCAN_COUNT = 100
FILE_NAMES = [f"frame{index}.raw" for index in range(3)]


def write_scan(directory):
    temporary_directory = directory.with_suffix(".tmp")
    temporary_directory.mkdir()
    arrays = [numpy.memmap(temporary_directory / name, mode="w+", dtype="u2", shape=(256, 256)) for name in FILE_NAMES]
    for array in arrays:
        array[:] = 7
        array.flush()
    del array, arrays
    if IS_CONTROL:
        time.sleep(0.3)
    os.rename(temporary_directory, directory)


def test_close_during_directory_rename_publishes_at_old_path():
    with open_cluster() as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        mount.get_path(DATASET).mkdir(parents=True)
        for index in range(SCAN_COUNT):
            write_scan(mount.get_path(f"{DATASET}/scan{index}"))
        time.sleep(3)
        stored_paths = {entry["path"] for entry in cluster.run_json_lines_command("ls", "-r", DATASET)}
        expected_paths = {f"{DATASET}/scan{index}/{name}" for index in range(SCAN_COUNT) for name in FILE_NAMES}
        missing_paths = sorted(expected_paths - stored_paths)
        misplaced_paths = sorted(path for path in stored_paths if ".tmp/" in path or ".recovered/" in path)
        print(mount.read_log()[-1500:])
        require_promise(
            not missing_paths,
            f"{len(expected_paths)} files below the renamed directories",
            f"{len(missing_paths)} missing {missing_paths[:2]}, {len(misplaced_paths)} elsewhere {misplaced_paths[:2]}",
        )
