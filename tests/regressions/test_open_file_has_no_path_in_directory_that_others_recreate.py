"""An open file has no path on its mount after the close of another file has made its removed directory again.

Its own close still publishes it there. --control omits the removal.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, known_issue, require_promise

NAME_CACHE_EXPIRY_S = 1.2


@known_issue
def test_open_file_has_no_path_in_directory_that_others_recreate():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        directory = mount.create_dataset() / "logs"
        directory.mkdir()
        with open(directory / "job.out", "wb") as file:
            with open(directory / "job.err", "wb"):
                if not IS_CONTROL:
                    cluster.run_command("rm", "-r", mount.get_store_path(directory))
            time.sleep(NAME_CACHE_EXPIRY_S)
            names = os.listdir(directory)
            file.write(b"output")
        assert cluster.get_bytes(mount.get_store_path(directory / "job.out")) == b"output"
        require_promise("job.out" in names, "the directory lists job.out", names)
