"""The `close` of an empty file that a child has inherited returns 0, and saves and reserves nothing.

`finish` then succeeds, and the file never appears. --control writes one byte, so that `finish` is refused.
"""

import os
import subprocess
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

PUBLICATION_DELAY_S = 2


def test_close_of_shared_empty_file_saves_nothing():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        descriptor = os.open(dataset / "done", os.O_WRONLY | os.O_CREAT)
        if IS_CONTROL:
            os.write(descriptor, b"\n")
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[descriptor]) as child:
            os.close(descriptor)
            finish = cluster.run_command("finish", mount.get_store_path(dataset), expected_status=None)
            child.communicate(timeout=60)
        time.sleep(PUBLICATION_DELAY_S)
        names = os.listdir(dataset)
        require_promise("done" in names, "the closed file exists", f"{names}; finish exited with {finish.returncode}")
