"""After another host has renamed its directory, an open file has no path on its own mount until its last close.

With --control the same mount renames the directory.
"""

import os
import time

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

NAME_CACHE_EXPIRY_S = 2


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


def test_open_files_follow_renamed_ancestor():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        (dataset / "current/scan").mkdir(parents=True)
        files = [open(dataset / "current/scan" / name, "wb", buffering=0) for name in ("kept", "moved", "removed")]
        for file in files:
            file.write(b"first")
        for source, target in (("current", "run1"), ("run1", "current"), ("current", "run2")):
            cluster.run_command("mv", mount.get_store_path(dataset / source), mount.get_store_path(dataset / target))
            time.sleep(NAME_CACHE_EXPIRY_S)
            directory = dataset / target / "scan"
            assert [entry.name for entry in os.scandir(directory.parent)] == ["scan"]
            names = sorted(os.listdir(directory))
            require_promise(names == ["kept", "moved", "removed"], f"{directory} lists the open files", names)
        with open(directory / "kept", "ab") as second_writer:
            second_writer.write(b" second")
        (directory / "moved").rename(directory / "renamed")
        (directory / "removed").unlink()
        for file in files:
            file.close()
        assert os.listdir(dataset) == ["run2"]
        assert sorted(os.listdir(directory)) == ["kept", "renamed"]
        assert cluster.get_bytes(mount.get_store_path(directory / "kept")) == b"first second"
        assert cluster.get_bytes(mount.get_store_path(directory / "renamed")) == b"first"
