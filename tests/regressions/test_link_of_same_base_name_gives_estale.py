"""For 1 s after another host replaced `target`, link("source/frame", "target/frame") fails although the name is free.

With --control the new name has another base name.
"""

import os

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from test_link_in_renamed_directory_gives_enoent import get_error_name
from verdict import IS_CONTROL, intermittent_known_issue, require_promise

DATASET = "/mx1/p1/analysis"


@intermittent_known_issue
def test_link_of_same_base_name_gives_estale():
    with open_cluster("--sites=1") as cluster:
        cluster.run_command("stage", DATASET)
        cluster.put_bytes(f"{DATASET}/source/frame", b"frame")
        with open_mount(cluster, *MOUNT_ARGUMENTS) as mount, open_mount(cluster, *MOUNT_ARGUMENTS) as other_mount:
            os.chdir(mount.get_path(DATASET))
            os.mkdir("target")
            other_mount.get_path(f"{DATASET}/target").rmdir()
            other_mount.get_path(f"{DATASET}/target").mkdir()
            error_name = get_error_name(os.link, "source/frame", "target/copy" if IS_CONTROL else "target/frame")
            os.chdir("/")
            require_promise(error_name is None, "link() succeeds", error_name)
