"""An open file has no path on its mount after anything but its own reservation has made its removed directory again.

The new directory has another identity, so the file stays a child of the old node. --control omits the removal.
"""

import os
import time
from pathlib import Path

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

NAME_CACHE_EXPIRY_S = 1.2


def reserve_sibling(cluster, mount, sibling):
    os.close(os.dup(sibling.fileno()))


def publish_sibling(cluster, mount, sibling):
    sibling.close()


def make_directory_remotely(cluster, mount, sibling):
    cluster.run_command("mkdir", "-p", os.path.dirname(mount.get_store_path(Path(sibling.name))))


def make_directory_locally(cluster, mount, sibling):
    time.sleep(NAME_CACHE_EXPIRY_S)
    os.makedirs(os.path.dirname(sibling.name), exist_ok=True)


def check_open_file_is_reachable(cluster, mount, directory, recreate_directory):
    directory.mkdir(parents=True)
    with open(directory / "job.out", "wb", buffering=0) as file, open(directory / "job.err", "wb") as sibling:
        file.write(b"first")
        os.write(sibling.fileno(), b"sibling")
        if not IS_CONTROL:
            cluster.run_command("rm", "-r", mount.get_store_path(directory.parent))
        recreate_directory(cluster, mount, sibling)
        if recreate_directory is not make_directory_locally:
            time.sleep(NAME_CACHE_EXPIRY_S)
        # This listing could give the kernel the directory without a lookup.
        assert os.listdir(directory.parent) == [directory.name]
        names = os.listdir(directory)
        require_promise("job.out" in names, f"job.out is listed after {recreate_directory.__name__}", names)
        with open(directory / "job.out", "ab") as second_writer:
            second_writer.write(b" second")
    assert cluster.get_bytes(mount.get_store_path(directory / "job.out")) == b"first second"


def test_open_file_is_unreachable_after_others_recreate_directory():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        for recreate_directory in (reserve_sibling, publish_sibling, make_directory_remotely, make_directory_locally):
            directory = dataset / recreate_directory.__name__ / "logs"
            check_open_file_is_reachable(cluster, mount, directory, recreate_directory)


def test_open_file_follows_directory_that_sibling_has_recreated():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        store_path = mount.get_store_path(dataset)
        (dataset / "logs").mkdir()
        with open(dataset / "logs/job.out", "wb") as file, open(dataset / "logs/job.err", "wb") as sibling:
            cluster.run_command("rm", "-r", f"{store_path}/logs")
            os.write(sibling.fileno(), b"sibling")
            reserve_sibling(cluster, mount, sibling)
            cluster.run_command("mv", f"{store_path}/logs", f"{store_path}/renamed")
            file.write(b"output")
        assert cluster.get_bytes(f"{store_path}/renamed/job.out") == b"output"


def test_new_directory_takes_no_open_file_of_renamed_directory():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        store_path = mount.get_store_path(dataset)
        (dataset / "logs").mkdir()
        with open(dataset / "logs/job.out", "wb") as file:
            cluster.run_command("mv", f"{store_path}/logs", f"{store_path}/renamed")
            cluster.run_command("mkdir", f"{store_path}/logs")
            time.sleep(NAME_CACHE_EXPIRY_S)
            assert os.listdir(dataset / "logs") == []
            file.write(b"output")
        assert cluster.get_bytes(f"{store_path}/renamed/job.out") == b"output"
