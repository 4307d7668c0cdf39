"""A listing returns every entry that stays in the directory, or fails.

Scenario 1: a staged directory of 2,500 files is renamed on the same mount while a process lists it.
Scenario 2: `paldera mv` renames an ordinary directory of 10 files, and a process inside it then runs `ls`.
--control leaves out both renames.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

STAGED_FILE_COUNT = 2500
ORDINARY_FILE_COUNT = 10


def put_directory(cluster, store_path, file_count):
    with tempfile.TemporaryDirectory() as directory:
        for index in range(file_count):
            Path(directory, f"frame{index:05}").touch()
        cluster.run_command("put", "-r", directory, store_path)


def count_staged_entries(cluster, mount):
    """Return the number of listed entries, or the error."""
    cluster.run_command("stage", "/mx1/p1/analysis")
    put_directory(cluster, "/mx1/p1/analysis/scan.tmp", STAGED_FILE_COUNT)
    directory = mount.get_path("/mx1/p1/analysis/scan.tmp")
    if len(os.listdir(directory)) != STAGED_FILE_COUNT:
        raise RuntimeError(f"{directory} does not have {STAGED_FILE_COUNT} entries")
    with os.scandir(directory) as entries:
        next(entries)
        if not IS_CONTROL:
            directory.rename(directory.with_suffix(""))
        try:
            return 1 + len(list(entries))
        except OSError as error:
            return repr(error)


def count_ordinary_entries(cluster, mount):
    """Return the number of listed entries, or the error."""
    put_directory(cluster, "/mx1/p1/raw/scan.tmp", ORDINARY_FILE_COUNT)
    pipes = {name: subprocess.PIPE for name in ("stdin", "stdout", "stderr")}
    shell = subprocess.Popen(
        ["sh", "-c", "read line; ls"], cwd=mount.get_path("/mx1/p1/raw/scan.tmp"), text=True, **pipes
    )
    if not IS_CONTROL:
        cluster.run_command("mv", "/mx1/p1/raw/scan.tmp", "/mx1/p1/raw/scan")
    time.sleep(2)
    output, error_output = shell.communicate("\n", timeout=60)
    return len(output.split()) if shell.returncode == 0 else error_output


def test_listing_of_renamed_directory_ends_silently():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        results = [count_staged_entries(cluster, mount), count_ordinary_entries(cluster, mount)]
        expected_counts = [STAGED_FILE_COUNT, ORDINARY_FILE_COUNT]
        is_kept = all(isinstance(result, str) or result == count for result, count in zip(results, expected_counts))
        require_promise(is_kept, f"{expected_counts} entries, or errors", results)
