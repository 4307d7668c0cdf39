"""A copy onto itself in parts gives rclone's time of the earlier bytes to a staged file that a writer has changed.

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
COPY_ARGUMENTS = ("rclone", "copy", "--s3-copy-cutoff=5Mi")  # The default is 4.656 GiB.


@pytest.mark.needs_current_clients
def test_multipart_self_copy_changes_later_version():
    with open_cluster("--sites=1") as (cluster, work_directory), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        local_path, remote = work_directory / "mask", f"store:{DATASET}"
        local_path.write_bytes(b"old" * (2 << 20))
        os.utime(local_path, (1e9, 1e9))
        cluster.run_command("put", local_path, f"{DATASET}/")
        if IS_CONTROL:
            run_client(cluster, *COPY_ARGUMENTS, work_directory, remote).check_returncode()
        with open(mount.get_path(f"{DATASET}/mask"), "r+b", buffering=0) as file:
            file.write(b"new")
            os.fsync(file.fileno())
            if not IS_CONTROL:
                upload = run_client(cluster, *COPY_ARGUMENTS, work_directory, remote)
                assert upload.returncode == 0 or "OperationAborted" in upload.stderr, upload.stderr
        run_client(cluster, *COPY_ARGUMENTS, remote, work_directory).check_returncode()
        prefix = local_path.read_bytes()[:3]
        require_promise(prefix == b"new", "rclone downloads a file that begins with b'new'", prefix)
