"""A staged file keeps rclone's modification time of its earlier bytes if rclone stores that while the file is open.

`rclone copy` then skips the changed file. With --control the writer opens the file later.
"""

import os

import pytest

from client_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/analysis"


@pytest.mark.needs_current_clients
def test_rclone_skips_staged_file_changed_during_copy():
    with open_cluster("--sites=1") as (cluster, work_directory), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        local_path, remote = work_directory / "mask", f"store:{DATASET}"
        local_path.write_bytes(b"old old")
        os.utime(local_path, (1e9, 1e9))
        cluster.run_command("put", local_path, f"{DATASET}/")
        if IS_CONTROL:
            run_client(cluster, "rclone", "copy", work_directory, remote).check_returncode()
        with open(mount.get_path(f"{DATASET}/mask"), "r+b", buffering=0) as file:
            file.write(b"new new")
            os.fsync(file.fileno())
            if not IS_CONTROL:
                upload = run_client(cluster, "rclone", "copy", work_directory, remote)
                assert upload.returncode == 0 or "OperationAborted" in upload.stderr, upload.stderr
        run_client(cluster, "rclone", "copy", remote, work_directory).check_returncode()
        require_promise(local_path.read_bytes() == b"new new", "rclone downloads b'new new'", local_path.read_bytes())
