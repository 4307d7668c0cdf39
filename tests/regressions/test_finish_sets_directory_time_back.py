"""A directory's modification time advances when a name appears in it.

A staged directory gets an old time, as from `tar x` or `rsync -a`, and then a new file. The dataset is finished.
--control leaves out the explicit time.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"
OLD_UNIX_SECONDS = 1_000_000_000


def test_finish_sets_directory_time_back():
    with open_cluster() as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(
        cluster, *MOUNT_ARGUMENTS, site="north"
    ) as north_mount:
        cluster.run_command("stage", DATASET)
        directory = mount.get_path(DATASET + "/results")
        directory.mkdir()
        if not IS_CONTROL:
            os.utime(directory, (OLD_UNIX_SECONDS, OLD_UNIX_SECONDS))
        (directory / "new.dat").write_bytes(b"data")
        time.sleep(1.5)
        staged_seconds = int(directory.stat().st_mtime)
        cluster.run_command("finish", DATASET)
        cluster.run_command("wait", "--remote-safe", DATASET)
        time.sleep(1.5)
        seconds = [int(each.get_path(DATASET + "/results").stat().st_mtime) for each in (mount, north_mount)]
        require_promise(min(seconds) >= staged_seconds, f"st_mtime >= {staged_seconds} at both sites", seconds)
