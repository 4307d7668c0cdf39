"""`aws s3 mv` turns a killed writer's partial file into one without the `incomplete` mark, and prints no notice.

With --control `paldera mv` moves the file.
"""

import subprocess
import sys

import pytest

from guard_scenarios import open_cluster
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from s3_scenarios import run_client
from verdict import IS_CONTROL, require_promise

DATASET, IMMUTABLE_DATASET = "/mx1/p1/analysis", "/mx1/p1/archive"
WRITER_PROGRAM = """
import os, sys
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"x" * int(sys.argv[2]))
os.kill(os.getpid(), 9)
"""


def is_incomplete(cluster, path):
    return cluster.run_json_command("stat", path).get("incomplete", False)


def transfer_object(cluster, command, source, target):
    run_client(cluster, "aws", "s3", command, f"s3:/{source}", f"s3:/{target}").check_returncode()


def create_incomplete_file(cluster, mount, path, file_bytes):
    subprocess.run([sys.executable, "-c", WRITER_PROGRAM, mount.get_path(path), str(file_bytes)], timeout=60)
    assert is_incomplete(cluster, path)


def check_move(file_bytes):
    source, target, copy = f"{DATASET}/result", f"{DATASET}/moved", f"{IMMUTABLE_DATASET}/copied"
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        create_incomplete_file(cluster, mount, source, file_bytes)
        if IS_CONTROL:
            cluster.run_command("mv", source, target)
        else:
            transfer_object(cluster, "mv", source, target)
            for _ in range(2):
                transfer_object(cluster, "cp", target, copy)
                require_promise(is_incomplete(cluster, copy), f"{copy} is marked incomplete", "no mark")
        require_promise(is_incomplete(cluster, target), f"{target} is marked incomplete", "no mark")
        assert cluster.get_bytes(target) == b"x" * file_bytes

        cluster.put_bytes(source, b"y" * file_bytes)
        transfer_object(cluster, "mv", source, target)
        assert not is_incomplete(cluster, target)


@pytest.mark.needs_current_clients
def test_s3_move_drops_incomplete_mark():
    check_move(4)


@pytest.mark.needs_current_clients
def test_multipart_move_drops_incomplete_mark():
    check_move(9 << 20)


@pytest.mark.needs_current_clients
def test_move_onto_identical_file_drops_incomplete_mark():
    """With --control the target does not exist."""
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        for file_bytes in (4, 9 << 20):
            source, target = f"{DATASET}/{file_bytes}", f"{IMMUTABLE_DATASET}/{file_bytes}"
            create_incomplete_file(cluster, mount, source, file_bytes)
            if not IS_CONTROL:
                cluster.put_bytes(target, b"x" * file_bytes)
            move = run_client(cluster, "aws", "s3", "mv", f"s3:/{source}", f"s3:/{target}")
            marked_path = target if move.returncode == 0 else source
            require_promise(is_incomplete(cluster, marked_path), f"{marked_path} is marked incomplete", move)
            assert IS_CONTROL or "ObjectAlreadyExists" in str(move.stderr)
