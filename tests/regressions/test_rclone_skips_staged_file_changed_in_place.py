"""A staged file that is changed in place keeps the `x-amz-meta-mtime` of its upload, so rclone takes it as unchanged.

rclone uploads a file to a staging dataset, and a second rclone command downloads it. A job changes the file through
the mount without changing its size. The download is repeated, and exits with 0.
--control removes the attribute `user.s3.x-amz-meta-mtime` after the change.
"""

import os
import tempfile
import time
from pathlib import Path

import pytest

from guard_scenarios import open_cluster
from local_mount import open_mount
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise


def run_rclone(cluster, *arguments):
    result = run_client(cluster, "rclone", *arguments)
    if result.returncode != 0:
        raise RuntimeError(f"rclone {arguments} exited with {result.returncode}: {result.stderr}")


@pytest.mark.needs_current_clients
def test_rclone_skips_staged_file_changed_in_place():
    with open_cluster("--sites=1") as cluster, tempfile.TemporaryDirectory() as work_directory:
        source, copy = Path(work_directory, "source"), Path(work_directory, "copy")
        source.mkdir()
        (source / "mask.npy").write_bytes(b"old " * 1024)
        cluster.run_command("stage", "/mx1/p1/work")
        run_rclone(cluster, "copy", source, "store:mx1/p1/work")
        run_rclone(cluster, "sync", "store:mx1/p1/work", copy)
        time.sleep(2)
        with open_mount(cluster, "-o", "threads=2") as mount:
            path = mount.get_path("/mx1/p1/work/mask.npy")
            with open(path, "r+b") as stream:
                stream.write(b"new " * 1024)
            if IS_CONTROL:
                os.removexattr(path, "user.s3.x-amz-meta-mtime")
        run_rclone(cluster, "sync", "store:mx1/p1/work", copy)
        stored, downloaded = cluster.get_bytes("/mx1/p1/work/mask.npy"), (copy / "mask.npy").read_bytes()
        require_promise(
            downloaded == stored, f"the copy begins with {stored[:4]}", f"exit status 0 and {downloaded[:4]}"
        )
