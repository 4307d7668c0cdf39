"""`aws s3 cp --metadata KEY KEY` of a staged file of 8 MiB or more replaces the file instead of changing its metadata.

A killed writer's file loses its mark `incomplete`, and every file its mode, owner, extended attributes and hard links.
--control uses a file below the multipart threshold.
"""

import os
import subprocess
import sys

import pytest

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"
FILE_BYTES = (7 if IS_CONTROL else 9) << 20
WRITER_PROGRAM = f"""
import os, sys
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT, 0o600), os.urandom({FILE_BYTES}))
os.kill(os.getpid(), 9)
"""


def describe_file(path):
    status = path.stat()
    return {
        "incomplete": os.getxattr(path, "user.paldera.incomplete"),
        "mode": oct(status.st_mode),
        "uid": status.st_uid,
        "link_count": status.st_nlink,
        "has_attribute": "user.sample" in os.listxattr(path),
    }


@pytest.mark.needs_current_clients
def test_multipart_self_copy_resets_staged_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        path, url = mount.get_path(f"{DATASET}/frame"), f"s3:/{DATASET}/frame"
        subprocess.run([sys.executable, "-c", WRITER_PROGRAM, path], timeout=60)
        os.chown(path, 1000, 1000)
        os.setxattr(path, "user.sample", b"lysozyme")
        os.link(path, path.with_name("hard_link"))
        expected = describe_file(path)
        assert expected["incomplete"] == b"true"
        options = ("--metadata=reviewed=yes", "--metadata-directive=REPLACE")
        assert run_client(cluster, "aws", "s3", "cp", *options, url, url).returncode == 0
        actual = describe_file(path)
        require_promise(actual == expected, expected, actual)
