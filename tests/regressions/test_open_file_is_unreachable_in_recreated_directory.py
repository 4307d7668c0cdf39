"""An open file has no path on its mount after its own reservation has made its removed directory again.

The new directory has another identity, so the file stays a child of the old node. --control omits the removal.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

NAME_CACHE_EXPIRY_S = 2


def test_open_file_is_unreachable_in_recreated_directory():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        directory = mount.create_dataset() / "logs"
        directory.mkdir()
        with open(directory / "job.log", "wb", buffering=0) as file:
            if not IS_CONTROL:
                cluster.run_command("rm", "-r", mount.get_store_path(directory))
            file.write(b"line")
            os.close(os.dup(file.fileno()))
            time.sleep(NAME_CACHE_EXPIRY_S)
            names = os.listdir(directory) if directory.exists() else None
            require_promise(names != [], "the directory is absent or lists job.log", names)


def test_open_file_follows_its_recreated_directory():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        store_path = mount.get_store_path(dataset)
        (dataset / "run/logs").mkdir(parents=True)
        with open(dataset / "run/logs/job.log", "wb", buffering=0) as file:
            cluster.run_command("rm", "-r", f"{store_path}/run")
            file.write(b"first")
            os.close(os.dup(file.fileno()))
            cluster.run_command("mv", f"{store_path}/run/logs", f"{store_path}/renamed")
            with open(dataset / "renamed/job.log", "ab") as second_writer:
                second_writer.write(b" second")
        assert cluster.get_bytes(f"{store_path}/renamed/job.log") == b"first second"
