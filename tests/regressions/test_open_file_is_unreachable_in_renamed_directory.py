"""After another host has renamed its directory, an open file has no path on its own mount until its last close.

With --control the same mount renames the directory.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, known_issue, require_promise

NAME_CACHE_EXPIRY_S = 2


@known_issue
def test_open_file_is_unreachable_in_renamed_directory():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        source, target = dataset / "current", dataset / "run1"
        source.mkdir()
        with open(source / "frame", "wb", buffering=0) as file:
            file.write(b"frame")
            if IS_CONTROL:
                source.rename(target)
            else:
                cluster.run_command("mv", mount.get_store_path(source), mount.get_store_path(target))
            time.sleep(NAME_CACHE_EXPIRY_S)
            is_reachable = (source / "frame").exists() or (target / "frame").exists()
            require_promise(is_reachable, "the open file has a path", f"the directory lists {os.listdir(target)}")
