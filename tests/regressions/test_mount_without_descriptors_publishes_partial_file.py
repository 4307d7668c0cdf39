"""A mount at its descriptor limit cannot read /proc, and publishes the partial file of a killed writer as complete.

Each unopened file of mknod() holds a descriptor for 10 s. --control leaves the limits unchanged.
"""

import contextlib
import errno
import os
import resource
import subprocess
import sys

from guard_scenarios import open_cluster
from local_cluster import wait_until
from local_mount import open_mount
from mount_scenarios import MOUNT_ARGUMENTS
from verdict import IS_CONTROL, require_promise

HARD_LIMIT = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
WRITER_PROGRAM = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"first half")
os.fsync(descriptor)
print(flush=True)
sys.stdin.read()
"""


@contextlib.contextmanager
def exhaust_descriptors(process_id):
    """Let the process keep its descriptors, and get no further one."""
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits if IS_CONTROL else (0, HARD_LIMIT))
    try:
        yield
    finally:
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)


def wait_for_incomplete_marks(cluster, dataset_path):
    def list_marks():
        entries = cluster.run_json_lines_command("ls", "-r", dataset_path)
        return [entry.get("incomplete", False) for entry in entries if entry["type"] == "file"]

    return wait_until(list_marks, "the file is published or recovered", 120)


def test_mount_without_descriptors_publishes_partial_file():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset = mount.create_dataset()
        command = [sys.executable, "-c", WRITER_PROGRAM, dataset / "frame"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
            writer.stdout.readline()
            with exhaust_descriptors(mount.process.pid):
                writer.kill()
                writer.wait(90)
        marks = wait_for_incomplete_marks(cluster, mount.get_store_path(dataset))
        require_promise(marks == [True], "the file is marked incomplete", marks)


def test_close_succeeds_on_mount_without_descriptors():
    with open_cluster("--sites=1") as cluster, open_mount(cluster, *MOUNT_ARGUMENTS) as mount:
        dataset, error_number = mount.create_dataset(), 0
        descriptor = os.open(dataset / "frame", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"frame")
        os.fsync(descriptor)
        with exhaust_descriptors(mount.process.pid):
            try:
                os.close(descriptor)
            except OSError as error:
                error_number = error.errno
        outcome = (error_number, wait_for_incomplete_marks(cluster, mount.get_store_path(dataset)))
        expected = (0, [False]) if IS_CONTROL else (errno.EIO, [True])
        require_promise(outcome == expected, expected, outcome)


def test_mount_keeps_soft_descriptor_limit():
    def set_soft_limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (HARD_LIMIT if IS_CONTROL else HARD_LIMIT // 2, HARD_LIMIT))

    with open_cluster("--sites=1") as cluster, open_mount(cluster, preexec_fn=set_soft_limit) as mount:
        soft_limit, _ = resource.prlimit(mount.process.pid, resource.RLIMIT_NOFILE)
        require_promise(soft_limit == HARD_LIMIT, HARD_LIMIT, soft_limit)
