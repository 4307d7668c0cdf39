"""A modification time that was set after the last write is stored.

A process writes a staged file, sets its time, and calls fsync(). Before its close, another file is written that needs
all of the mount's memory_budget. --control leaves out the other file.
"""

import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
OLD_UNIX_SECONDS = 1_000_000_000


def test_eviction_resets_staged_modification_time():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, "-o", "threads=1,memory_budget=16MiB") as mount:
        cluster.run_command("stage", DATASET)
        path = mount.get_path(DATASET + "/copy.dat")
        with open(path, "wb", buffering=0) as file:
            file.write(b"x" * 1000)
            os.utime(file.fileno(), (OLD_UNIX_SECONDS, OLD_UNIX_SECONDS))
            os.fsync(file.fileno())
            if not IS_CONTROL:
                with open(mount.get_path(DATASET + "/volume.dat"), "wb", buffering=0) as other_file:
                    for index in range(60):
                        os.pwrite(other_file.fileno(), b"y", (index << 20) + 1_000_000)
        seconds = int(path.stat().st_mtime)
        require_promise(seconds == OLD_UNIX_SECONDS, f"st_mtime={OLD_UNIX_SECONDS}", f"st_mtime={seconds}")
