"""`tar --xattrs -x` on the mount omits every file that has an extended attribute, also in a staging dataset.

tar creates such a file with mknod(S_IFREG), which the mount refuses like a device. --control sets no attribute.
"""

import os
import subprocess

import pytest

from client_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"


def check_extraction(creation_command):
    with open_cluster("--sites=1") as (cluster, work_directory), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command(*creation_command, DATASET)
        (work_directory / "frame").write_bytes(b"frame")
        if not IS_CONTROL:
            os.setxattr(work_directory / "frame", "user.sample", b"lysozyme")
        archive = work_directory / "archive.tar"
        subprocess.run(["tar", "--xattrs", "-cf", archive, "frame"], cwd=work_directory, check=True, timeout=60)
        command = ["tar", "--xattrs", "-xf", archive, "-C", mount.get_path(DATASET)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        require_promise(result.returncode == 0, "tar extracts the file", f"{result.stderr} {mount.read_log()}")
        assert cluster.get_bytes(f"{DATASET}/frame") == b"frame"
        assert IS_CONTROL or os.getxattr(mount.get_path(f"{DATASET}/frame"), "user.sample") == b"lysozyme"


def test_tar_cannot_extract_files_with_extended_attributes():
    check_extraction(["stage"])


def test_tar_cannot_extract_write_once_files_with_extended_attributes():
    check_extraction(["mkdir", "-p"])


def test_unopened_file_of_mknod_is_published():
    with open_cluster("--sites=1") as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        for name in ("kept", "removed"):
            os.mknod(dataset / name)
        (dataset / "removed").unlink()
        with pytest.raises(FileExistsError):
            os.mknod(dataset / "kept")
        store_path = mount.get_store_path(dataset / "kept")
        wait_until(
            lambda: cluster.run_command("stat", store_path, expected_status=None).returncode == 0, "it exists", 60
        )
        assert cluster.get_bytes(store_path) == b""
        assert os.listdir(dataset) == ["kept"]
