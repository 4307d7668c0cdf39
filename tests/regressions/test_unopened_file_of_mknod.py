"""A file of mknod() that is never opened is not complete unless its creator exits normally, and delays nothing."""

import os
import signal
import subprocess
import sys
import time

from client_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

DATASET = "/mx1/p1/work"
FIRST_OPEN_TIMEOUT_S = 10


def run_creator(path, is_killed):
    program = "import os, sys; os.mknod(sys.argv[1])" + ("; os.kill(os.getpid(), 9)" if is_killed else "")
    result = subprocess.run([sys.executable, "-c", program, path], timeout=60)
    assert result.returncode == (-signal.SIGKILL if is_killed else 0)


def is_complete_file(path):
    return path.exists() and os.getxattr(path, "user.paldera.incomplete") == b"false"


def is_open_file(path):
    try:
        return os.getxattr(path, "user.paldera.open") == b"true"
    except OSError:
        return False


def can_read_exit_status_after_reaping():
    return tuple(map(int, os.uname().release.split("-")[0].split(".")[:2])) >= (6, 15)


def check_completeness(creation_command):
    with open_cluster("--sites=1") as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command(*creation_command, DATASET)
        dataset = mount.get_path(DATASET)
        run_creator(dataset / "killed", is_killed=not IS_CONTROL)
        run_creator(dataset / "exited", is_killed=False)
        os.mknod(dataset / "running")
        paths = [dataset / name for name in ("killed", "exited", "running")]
        wait_until(lambda: not any(map(is_open_file, paths)), "the files are closed", 60)
        is_complete = is_complete_file(dataset / "killed")
        require_promise(IS_CONTROL or not is_complete, "the killed creator's file is not complete", is_complete)
        assert is_complete_file(dataset / "exited") == can_read_exit_status_after_reaping()
        assert os.getxattr(dataset / "running", "user.paldera.incomplete") == b"true"


def check_finish_after_unlink(creation_command):
    with open_cluster("--sites=1") as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command(*creation_command, DATASET)
        path = mount.get_path(f"{DATASET}/removed")
        path.touch() if IS_CONTROL else os.mknod(path)
        path.unlink()
        result = cluster.run_command("finish", DATASET, expected_status=None)
        require_promise(result.returncode == 0, "finish succeeds", result.stderr)


def check_unmount_duration(creation_command):
    with open_cluster("--sites=1") as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command(*creation_command, DATASET)
        path = mount.get_path(f"{DATASET}/empty")
        start_time = time.monotonic()
        path.touch() if IS_CONTROL else run_creator(path, is_killed=False)
        mount.process.terminate()
        mount.process.wait(60)
        duration_s = time.monotonic() - start_time
        require_promise(duration_s < FIRST_OPEN_TIMEOUT_S, "the mount stops before the timeout", duration_s)
        cluster.run_command("stat", f"{DATASET}/empty")


def test_truncate_publishes_file_of_mknod():
    with open_cluster("--sites=1") as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        path = mount.create_dataset() / "frame"
        os.mknod(path)
        if not IS_CONTROL:
            os.truncate(path, 8)
        is_open = is_open_file(path)
        require_promise(is_open, "the file is still open", is_open)
        with open(path, "r+b") as file:
            file.write(b"frame")
        assert cluster.get_bytes(mount.get_store_path(path)) == (b"frame" if IS_CONTROL else b"frame\0\0\0")


def test_unlink_of_one_name_closes_staged_file_of_mknod():
    with open_cluster("--sites=1") as (cluster, _), open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        cluster.run_command("stage", DATASET)
        first_path, second_path = (mount.get_path(f"{DATASET}/{name}") for name in ("first", "second"))
        os.mknod(first_path)
        os.link(first_path, second_path)
        if not IS_CONTROL:
            first_path.unlink()
        is_open = is_open_file(second_path)
        require_promise(is_open, "the file is still open", is_open)
        first_path.unlink(missing_ok=True)
        second_path.unlink()
        cluster.run_command("finish", DATASET)


def test_file_of_mknod_is_complete_only_after_normal_exit():
    check_completeness(["mkdir", "-p"])


def test_staged_file_of_mknod_is_complete_only_after_normal_exit():
    check_completeness(["stage"])


def test_unlinked_file_of_mknod_does_not_block_finish():
    check_finish_after_unlink(["mkdir", "-p"])


def test_unlinked_staged_file_of_mknod_does_not_block_finish():
    check_finish_after_unlink(["stage"])


def test_mknod_does_not_delay_unmount():
    check_unmount_duration(["mkdir", "-p"])


def test_staged_mknod_does_not_delay_unmount():
    check_unmount_duration(["stage"])
