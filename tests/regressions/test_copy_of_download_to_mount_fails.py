"""A copy of downloaded files to the mount with their extended attributes fails at `user.paldera.source`.

--control removes the attributes of the download first.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/scan"
COPY_SCRIPTS = {
    "rsync": 'rsync -aX "$1/" "$2"',
    "cp": 'cp -a --preserve=xattr "$1" "$2"',
    "tar": 'mkdir "$2" && tar --xattrs -C "$1" -c . | tar --xattrs -C "$2" -x',
}


def read_extended_attributes(path):
    return {name: os.getxattr(path, name) for name in os.listxattr(path) if name.startswith("user.")}


def test_copy_of_download_to_mount_fails():
    with (
        open_cluster("--sites=1") as cluster,
        open_mount(cluster, *MOUNT_ARGUMENTS) as mount,
        tempfile.TemporaryDirectory() as output_directory,
    ):
        cluster.put_bytes(f"{DATASET}/temporary", b"frame")
        cluster.run_command("mv", f"{DATASET}/temporary", f"{DATASET}/frame")
        cluster.run_command("finish", DATASET)
        download = Path(output_directory)
        cluster.run_command("follow", DATASET, "--output-directory", download)
        assert "user.paldera.checkpoint" in os.listxattr(download)
        assert "user.paldera.source" in os.listxattr(download / "frame")
        if IS_CONTROL:
            os.removexattr(download, "user.paldera.checkpoint")
            os.removexattr(download / "frame", "user.paldera.source")
        dataset, failures = mount.create_dataset(), {}
        for name, script in COPY_SCRIPTS.items():
            command = ["sh", "-c", script, "sh", download, dataset / name]
            result = subprocess.run(command, capture_output=True, check=False, timeout=60)
            if result.returncode != 0 or result.stderr:
                failures[name] = (result.returncode, result.stderr)
        require_promise(not failures, "every copy exits with 0 and prints no error", failures)
        for name in COPY_SCRIPTS:
            assert (dataset / name / "frame").read_bytes() == b"frame"
            for path in (".", "frame"):
                assert read_extended_attributes(dataset / name / path) == read_extended_attributes(download / path)


def test_repeated_download_to_mount_fails():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.put_bytes(f"{DATASET}/frame", b"frame")
        output_directory = mount.create_dataset() / "copy"
        if not IS_CONTROL:
            cluster.run_command("get", "-r", DATASET, output_directory)
        result = cluster.run_command("get", "-r", DATASET, output_directory, expected_status=None)
        require_promise(result.returncode == 0, "get exits with 0", f"{result.returncode} {result.stderr}")
