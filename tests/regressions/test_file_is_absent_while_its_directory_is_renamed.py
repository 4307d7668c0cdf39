"""Processes of one mount see a staged file as on a local disk, also while its directory is renamed.

Three processes open a file relative to their working directory. Another process of the same mount renames that
directory 1,000 times. --control renames another directory.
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
RENAME_COUNT = 1000
READER_COUNT = 3
READER_PROGRAM = """
import os, select
missing_count = 0
print("started", flush=True)
while not select.select([0], [], [], 0)[0]:
    try:
        os.close(os.open("chunk", os.O_RDONLY))
    except FileNotFoundError:
        missing_count += 1
    except OSError:
        pass
print(missing_count)
"""


def test_file_is_absent_while_its_directory_is_renamed():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        dataset = mount.get_path(DATASET)
        for name in ("scan0", "other0"):
            (dataset / name).mkdir()
        (dataset / "scan0" / "chunk").write_bytes(b"data")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        command = [sys.executable, "-c", READER_PROGRAM]
        readers = [subprocess.Popen(command, cwd=dataset / "scan0", bufsize=0, **pipes) for _ in range(READER_COUNT)]
        for reader in readers:
            reader.stdout.readline()
        prefix = "other" if IS_CONTROL else "scan"
        for index in range(RENAME_COUNT):
            os.rename(dataset / f"{prefix}{index}", dataset / f"{prefix}{index + 1}")
            time.sleep(0.005)
        missing_count = sum(int(reader.communicate(b"\n", timeout=60)[0]) for reader in readers)
        require_promise(
            missing_count == 0, "no ENOENT for a file that exists", f"{missing_count} in {RENAME_COUNT} renames"
        )
